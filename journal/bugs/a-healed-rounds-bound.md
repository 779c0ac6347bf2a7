# The bound on a healed round

**Found by** a model that audited the tests. The checker's allowance at a period of 6 s went [from 1.5 to 3.3 s](two-false-alarms-on-a-healed-round.md) after failing runs.

**The bound.** Promise 2 gives six that can reach each other a quarter of the period. They can from the heal on, and dialling is the product's own work. So the allowance is 1.5 s, and the checker has that again.

These are debug builds of `scenarios/quick.toml`, in which all nine authorities, the caches and the clients share the cores.

| Cores | From the heal until the last serves, s | Within the bound |
|---|---|---|
| 4 | 0.4 to 0.9 | 8 of 8 |
| 2 | 0.8 to 1.2 in seven runs, and 1.5, 2.2 and 2.2 | 7 of 10 |

The product wasn't changed for this. The three misses lost two or four views of 200 ms, which makes them a case of [starved processors](what-the-bound-on-a-round-left-out.md#starved-processors). The checker still allows more once four views have failed.
