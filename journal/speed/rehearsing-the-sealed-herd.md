# Rehearsing the sealed herd

## The problem

The sealed exchanges, the guards and the cache's gauge of its uplink had been measured on one machine, a wave at a time.
That can't show what one wave leaves behind for the next, or what waiting clients do to the authorities.

## The rig

`scenarios/stand-in-tenth.toml` on 76 virtual machines, laid out as in [the stand-in](the-stand-in.md): 40 caches capped at
100 Mbit/s, 32 machines of 6,250 clients at 30, 103, 177 or 250 ms, and four for the authorities and relays. Packets had
1,500 bytes. The tunnels use the machines' own cores, and processors may differ by a factor of two. Each column is one run,
with a seed of its own.

| p99 in seconds, warm and cold | Just after 638e83f | 94efb10 | d748ea7 |
|---|---|---|---|
| Calm | Spoilt: the hosts started 12 s late | 0.61, 2.50 | 0.59, 2.66 |
| Two liars | 0.58, 11.0 | 0.60, 4.29 | 0.56, 2.14 |
| The busiest 5% of caches silent | 2.18, 14.0 | 0.85, 7.55 | 0.62, 3.84 |
| From a list about 20 s late to 99% of warm clients | 13.9 | 10.9 | 4.0 |
| Requests a warm client in that period | 25 | 28 | 14 |
| The checker | Failed `recovery` | Passed | Passed |

In the last run an authority also lost power in the silent period, and clients were as far from the authorities as from the
caches. Before, they were 2 ms away. The deltas were 1.2 to 2.7 kB, and the smaller ones came with the liars, so that row is
no fair match for the calm one.

## The gauge cut sound links

Each wave was slower than the last, with the links a third to a half full. The caches' logs said that they had paced
themselves to about 60% of their capacity, then 37%, then 22%. A first fix, for chance in the nearest client's distance
(70abcd2), left it so for 35 of 40 caches.

The warnings came in a wave's first second, which pointed at the tunnels waking up. That was wrong: a cut is logged only once
the signs of a queue are gone. It was made in the tail of the wave before, when only distant clients are still connecting.
Their long round trips looked like a queue, and the next wave's near clients looked like proof that the cut had helped. With
no judging while the load ebbs (009c6b5), no cache reported a cut.

## A late list sent clients to the authorities

Clients that found nothing newer asked independent sources, and all at once. The authorities' machines were 94 to 97% busy.
In the first run two authorities had published, but the lab's request got no document from them for 14 s. Asking a few
witnesses at a time (a69abc3) and serving followers while clients are refused (be70a9b) weren't measured apart. Together
they left those machines 29 to 44% busy. The generators were still 1.4 s late in that period, so its waits measure the rig too.

## What is left

Outside the late period the last run's generators were 5 to 12 ms late at p99. In the calm wave there was a refusal for
every sixth client, and a refused client at 250 ms needs two round trips, so the warm p99 stays above 0.5 s. The links carried 456 of their
500 MB/s at the peak, but only 188 and 388 in the first two seconds. The cold floor was 0.14 s.
