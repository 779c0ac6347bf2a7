# A few of 2,000 caches drew only silent sources

The target: 2,000 caches get a list of 50,000 relays within 5 s of its sixth signature.

## The test

That many real caches need over 200 GB, so `crates/server/tests/api/fan_out.rs` simulates them. The choice of sources is the real code.
Modelled are round trips of 40 to 280 ms, the uplinks of `grown`, slow start, and a server's followers sharing its link. No packet is lost, and no client competes.

Two inputs are measured on real processes:

- In `grown`, authorities served 0.10 to 0.18 s after the sixth signature, and 20 caches 0.44 to 0.55 s after it, on three seeds. The test allows authorities a whole second.
- At 80,000 relays one cache passed a document on in 0.11 to 0.15 s (`bench/archive.py`). The test charges 0.3 s, for slower cores.

## What it showed

These are seconds from the authorities' first byte, and the worst of twenty seeds.

| Silent caches | Silent authorities | Before: p99 | Last | After: p99 | Last |
|---|---|---|---|---|---|
| None | 0 | 1.6 | 2.0 | 1.6 | 1.9 |
| 5% | 3 | 1.8 | **14.9** | 1.8 | 2.1 |
| 30% | 3 | 2.4 | **15.7** | 2.1 | 3.9 |

At this size over half of the caches wait on no authority. A few drew four silent caches, and did nothing until the deadline. With hourly periods that is 15 minutes.

## Options

- **More long polls.** Each costs every cache one more copy in every period, and only thins the tail. Not built.
- **Start the search sooner.** Whenever a round is late, all caches would ask the authorities while those are busiest. Not built.
- **Glance at other caches,** from 2 s after the cut, at growing pauses. It was built. A calm round costs nothing, a late one each cache a few dozen short requests, and authorities none.

Two costs of a hop were found by reading the code, and removed at the same time. Their gains weren't measured apart.
Several sources send the same delta at once, and the second was decoded before the first had ended the wait. And the check of the `parts` line shared the core with the encoding that followers waited for.

## A miss

If a quarter of the relays change keys, the test's delta has 420 kB; the benchmark's, scaled down, has 440. With 5% of caches and three authorities silent, the last cache then has it after **7.2 s**.
An authority's 100 Mbit/s need 3.2 s for 96 copies, and the model lets all of them finish last. Sending to a few followers first would let caches start sooner. That wasn't built, since the list is not in use for another 17 s, even with periods of a minute.
