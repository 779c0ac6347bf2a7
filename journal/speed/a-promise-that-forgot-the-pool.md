# A promise that forgot the pool

[On separate machines](the-herd-on-separate-machines.md), where all clients were in one /24, cold starts took 1.8 to 1.9 s at p99. Release 0.4 took 1.6.

I traced the slowest simulated clients. Each had all but one block after about a second. The last was the block of its survey, and waited at the most popular cache.
That cache promised the range's side line half of the unused link. But the pool of unproved questions always comes first for what is unused, and there it took everything. So the line moved at a third of the promised speed or less.

A long reply in a side line is now promised only its range's share, while the pool is over its own. Nothing is sent in another order, so a flood gains nothing.

These are simulated, with 16 caches and 80,000 clients on simple paths. The scheduler counted all clients as 32 hosts of one /24. [The patch](uplink/cold-trials.patch) has the trials.

| p99 s, on seeds 1, 2 and 3 | Cold | Warm |
|---|---|---|
| Clients in many ranges | 1.30, 1.52 | 0.50 |
| In one | 1.87, 2.05, 1.76 | 0.50 |
| **The new promise** | **1.33, 1.60, 1.22** | 0.50 |
| The same for short replies too | 1.36, 1.55 | 0.68 |
| The range gets half of what is unused; all of it | 1.54, 1.62; 1.28, 1.58 | 0.51 |
| A client moves a single block without a margin | 2.11, 2.11 | 0.50 |
| And counts a promise as a round trip longer | 2.72, 2.88 | 0.50 |

I expected the client's cure to work. It raised the requests by up to 2.4 times, probably because blocks went back and forth. Giving the range the unused link would give it to a range's flood too, which I only reasoned.
