# A holder that restarts

When every cache is down for 2 s (`all-caches-restart`), cold clients took 8 to 10 s. The figures are **simulated**, and the method and the
letters are those of [the entry on crawling pulls](a-pull-that-lost-a-burst-crawled.md). The traces showed three faults.

- **A refused connection dismissed a holder for good.** Within a second the client had used up all eight hinted caches. It may show itself to few more,
  so an authority sent the snapshot. Such a holder is now paused as a full one is, asked last, and tried again by pull (P). It gets the 10 s that a silent one does.
  The price is that a download whose only server dies midway fails after 10 s or more, not at once. A client without datagrams still drops the holder.
- **A first pull was repeated after 1, 3 and 7 s,** so a cache that was back after 1.1 s stayed unasked for two more. It is now 1, 2, 3, 5 and 9 s (R).
- **A cache that answered its first pull late stayed late.** It got no more blocks until that one had come through its queue. It now starts afresh (L).

No new server sees the client for any of these.

| Seed 1, cold | p95 | p99 | Slowest | MB from authorities |
|---|---|---|---|---|
| Before | 7.4 | 8.3 | 10.5 | 21.5 |
| P | 7.0 | 7.9 | 11.3 | 16.6 |
| R, with a round trip that a status corrects (T) | 7.3 | 8.7 | 10.9 | 21.6 |
| A voucher's untold queue is taken to be the shortest told (W) | 7.9 | 9.2 | 12.4 | 22.9 |
| A block that is tried at a voucher stays with its holder too (J) | 7.2 | 8.8 | 14.2 | 23.2 |
| P, R, T, W and J | 7.0 | 8.7 | 10.8 | 17.8 |
| Those, with L, a second survey (V), and a turn for late pulls (Y) | 6.8 | 8.3 | 8.7 | 11.9 |
| P, T, W and J, and no stream to a silent hinted cache (N) | 7.0 | 8.3 | 11.5 | 15.7 |
| **P, R and L as landed** | 7.2 | 8.0 | 8.7 | 14.9 |

L wasn't run alone on this load. In its test it takes one download from 8.4 s to under 6. T, V, W, J and Y were left out, as none showed a gain of its own.
N was left out too. It gained nothing that I could measure, and a cache behind a firewall that drops datagrams would never be used (reasoned).
A silent cache is already asked last.

| Seed 2, cold: p99, slowest | Before (c0e97a29) | After | After, on 217d3149 |
|---|---|---|---|
| `all-caches-restart` | 9.7, 13.4 | 8.3, 8.8 | 7.9, 8.6 |
| The same on the default paths | 8.1, 10.0 | 7.8, 8.3 | 7.6, 7.9 |
| `third-fails-behind`, p99 | 9.6 | 9.9 | 9.9 |
| The same on the default paths | 10.2 | 10.4 | |

## What is left

I expected these faults to be the p99, and they were only the tail beyond it. The p99 waits for its **outline**, and then joins the back of the queues.

- **`all-caches-restart`** has a floor of 2.7 s. But the links carry 826 MB in all, which takes them 6.6 s, so with the outage the herd can't end before 8.6 s.
  In order of arrival the wait would be about 3.6 s. Those who come as the outage begins get an outline only after 3.4 to 4.1 s, since the four fallbacks
  come back with lines of 2 to 3 s. Later clients pass them, and they end with the herd.
- **`third-fails-behind`** takes 1.86 floors, against a target of 1.6. The live links need about 12.5 s for the bytes sent, so order of arrival would give 7.5 s, or 1.4 floors.
  In a trace from before the servers had one line, the slowest spent 2 s on silent fallbacks, and 3 s at the one that lived.

Letting a cold client join every line under 3 s (O) gave 7.8 against 8.3 in the first load. With no allowance for a far path as well (Q), the second load's p90
fell from 8.8 to 8.2, but its p99 rose from 9.3 to 9.9, and the authorities sent several times as much. Neither was kept.
Serving outlines ahead of deltas should help, and is untried. A server can't tell the two apart until it has opened the question.
