# Three ranges

## The problem

A cold client's wait is its place in the caches' queues plus round trips: one for the outline, one to probe and connect, and
one for each flight of TCP's slow start. A range of 168 KiB takes four flights, and one of 98 KiB takes three. A model
predicted that shorter ranges would meet the cold target, and the first sealed client used twelve (63fe7fb).

## Measured

One seed, on real sockets, just after d9a894f with only the range's length changed. The herd is shrunk twice. The slow clients
have 100 kB/s, and their bytes need 4.8 s.

| Ranges, all at once | The herd's cold p99 | Slow clients' p50 | Their p99 | Their requests |
|---|---|---|---|---|
| Three of 168 KiB | 2.30 s | 5.7 s | 6.5 s | 4.3 |
| Four of 126 KiB | | 6.0 s | 8.3 s | 8.5 |
| Five of 98 KiB | 2.14 s | 6.0 s | 8.7 s | 8.5 |
| Seven of 70 KiB | 2.08 s | 6.0 s | 9.3 s | 14.3 |

Every connection starts with 14 kB at once. More than three of those, and their second flights, overflow a slow link's queue
of 64 KiB. A connection that loses its first flight stalls for seconds, and is then asked for twice.

## What failed

Five ranges, three at a time until the link had shown itself fast, gave slow clients a p99 of 8.6 s against 6.3 s for three.
The likely cause is that the later connections start into a queue that is already full. It was never merged.

Not built: choosing the length by the queues that caches report. It would give slow clients the worse figure just when caches
are busy, and let one cache choose something that another sees.

## The choice

Three ranges (a69abc3). Shorter ones save a fast client 0.2 s at the top of a period, and cost a slow one 2 s at any time.

This revisits [an earlier choice](spreading-cold-starts.md), whose cost is gone: the outline has a digest for each block, so
a false range costs only itself.
