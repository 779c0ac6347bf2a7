# A cache that heeds its losses

[A later entry](../bugs/the-gauge-believed-too-much.md) corrects what this one says of strangers.

## The problem

A cache that states twice its link sends a third more than the link carries. Deltas are lost with the rest, and `overstated` took 1.4 s warm and 6 s cold, against targets of 0.7 and 3.
[An earlier gauge](finding-the-real-uplink.md) cut sound caches, and [was deleted](../design/sharing-the-public-port.md) because one address could move it. [Clients that back off less](a-pull-that-lost-a-burst-crawled.md) only took from each other.

All figures are **simulated** p99 seconds, warm and then cold, on simple paths. [The trials' patch](uplink/trials.patch) applies to 3c2f3822, and has the switches of this entry and of [the streams'](streams-back-off.md).

## What was tried

I reasoned that no gauge could help within one wave: it needs half a second, and a tenth of the clients would by then have lost a datagram. So I first tried an oracle, to have a roofline for the miss. The reasoning was wrong, since the links fill only slowly as a wave begins.

| Gauge | Shrunk 4, seed 1 | Shrunk 2, seed 2 |
|---|---|---|
| None | 1.36, 5.95 | |
| An oracle, told the true rate at the first loss | 0.52, 1.86 | |
| Losses inferred from bytes that are asked for again, and laid to the fifth of a second in which they were sent | 0.75, 4.16 | 0.64, 3.46 |
| The client states its losses, in a pull of their own | 0.67, 3.65 | 0.61, 3.36 |
| Only with its next pull | 0.67, 3.52 | 0.61, 2.91 |
| A cut lasts 1 s for each witness, not 0.25 | 0.65, 3.52 | 0.61, 2.72 |
| Spans of a tenth of a second | 0.62, 3.01 | Not run. Seeds 3 to 5 gained 0 to 0.26 s cold |

Inferring needed no change of format, but it saw a loss of 15 to 25% where half was lost. A client that loses much asks again late, or asks another cache. With stated losses most estimates were within a tenth of the truth.
The statement tells a cache next to nothing new, since the bytes that a pull still wants already grow by what was lost.

As it landed, on three fresh seeds and shrunk twice: **0.61 to 0.62 s warm, and 2.3 to 2.7 cold.** After [its repairs](../bugs/the-gauge-believed-too-much.md) and the shorter padding, the same seeds gave 0.68, 0.66 and 0.66 warm, and 3.2, 2.4 and 2.5 cold.

## Why strangers may move this one

- A range's word lowers the pace by at most the sixteenth that its flood is sure of, and what it is sent meanwhile comes off that. So lying and flooding together take no more than flooding did. Sixteen ranges could already fill the link.
- Most of the ranges that pulled in one span must agree. Liars can be most at an idle cache, so a cut lasts only a second for each.
- Honest clients on bad lines look the same at first. But their losses outlast the cut, which is then taken back for as long as it would have held.

## What it costs

`default`, `lossy` and `slow-cold` didn't move. With 15% of all packets lost, warm went from 2.46 to 3.33 s, since small samples crossed the line by chance. Allowing one more burst left 2.72.
A link that is overstated by under a quarter is never found, and neither is one that only streams use. A cache forgets its finding after a minute, so it pays for it again in each hour.
