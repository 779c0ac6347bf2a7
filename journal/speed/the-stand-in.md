# The stand-in on 730 machines

## The problem

Until these runs every figure for the herd came from one machine, at a tenth of the size, through links that the lab shapes
itself. That can't show what 400 caches do to the authorities, or what real packets cost.

## The rig

Virtual machines joined by tunnels, with packets of 1,500 bytes and BBR. The tunnels run on each machine's own cores, and
processors may differ by a factor of two between machines.

| Role | Machines | Cores each | Links |
|---|---|---|---|
| Authority | 9 | 2 | 40 to 280 ms to each other, through the lab's proxies; 100 ms to caches |
| 8,000 relays, and the watchers | 1 | 4 | Beside the authorities |
| Cache | 400 | 2 | 100 Mbit/s; 100 ms to each other |
| 6,250 clients | 320 | 2 | A quarter each at 30, 103, 177 and 250 ms from the caches |

At this size a tunnel that has been idle for half a minute delays its next packet, by seconds if many wake at once. So each
load machine asked every cache for `/health` once in 20 s, and each cache every authority. That is 16 requests a second at a
cache, and is in the CPU figures. It warms no TCP connection and no reply. Tunnels between caches were left cold.

Larger packets would have saved the tunnels' CPU, but ten segments of 9,000 bytes also skip most of slow start.

## Rehearsals: the rig was the bottleneck

40 caches and 200,000 clients. The same herd on one idle machine had a p99 of 1.1 s warm and 4.9 s cold.

| Clients a load machine | Caches' cores | Warm p99 | Cold p99 |
|---|---|---|---|
| 12,500 | One each | 3.4 s, with 0.8 hedges a client | 9.3 s |
| 5,000 | Two for the fallbacks and the busiest quarter, else one | 1.47 s | 6.9 s |
| The same, in a period with a delta of 8.2 kB | The same | 9.7 s | 15.4 s |

The guess behind the second row was that only popular caches need a second core. It was wrong, because the product spreads
the load: snapshots fill every link, however unpopular. Sampling each machine once a second showed it. Through the wave the
one-core caches were 90 to 100% busy and moved about a quarter fewer packets than the others, while the cache itself used
1.1 s of CPU in the whole period. The rest was the tunnel and the hypervisor.

The 9.7 s looked like a retry storm in the client. But the same delta on one machine's shaped links gave 2.1 s, with no
storm. A cache paces itself by its link, so when the real limit is lower the queue forms where deltas can't pass snapshots.
The same would happen to an operator who states too high a capacity.

The fix was two cores for every cache. The median cache and load machine were then 63% and 68% busy at the peak.

## The whole run

`scenarios/stand-in.toml` at 085e273: ten periods of 60 s, with 2,000,000 clients in each and nothing fetched ahead. Times
are seconds. The margin is from the last faultless authority's publication to the deadline, and the fan-out from the sixth
signature to 99% of the caches.

| Period | Faults | Cut to signed | Margin | Fan-out | Delta, bytes | Warm p50 | Warm p99 | Cold p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | | 0.36 | 14.27 | 0.36 | 2,122 | 0.37 | 1.07 | 4.48 |
| 2 | | 0.40 | 14.30 | 0.32 | 2,390 | 0.37 | 1.10 | 4.67 |
| 3 | | 0.40 | 14.29 | 0.31 | 2,718 | 0.37 | 1.09 | 4.80 |
| 4 | Two liars | 0.70 | 13.87 | 0.45 | 8,282 | 0.50 | 1.73 | 7.36 |
| 5 | Two liars; a third loses power | 0.69 | 13.80 | 0.48 | 6,970 | 0.42 | 1.55 | 6.59 |
| 6 | Two liars; the third is still down | 3.21 | 11.03 | 0.80 | 5,305 | 0.38 | 1.28 | 5.95 |
| 7 | The 20 busiest caches go silent | 0.31 | 14.39 | 0.34 | 6,903 | 0.46 | 1.58 | 8.96 |
| 8 | Five cut off from four | 58.97 | -44.32 | 0.42 | 5,659 | 38.4 | 59.9 | 59.4 |
| 9 | Healed 2 s before the cut | 0.66 | 13.97 | 0.37 | 7,685 | 0.45 | 1.58 | 6.91 |
| 10 | | 0.37 | 14.27 | 0.35 | 2,378 | 0.37 | 1.10 | 4.67 |

The checker passed all five promises, and both liars were exposed. The power was meant to go at period 5's cut and went
2.9 s after it, when that round was over. It came back 68 s later, so period 6 is the one that was decided without it, in
the second view. One cache's machine was reported to lack some of its tunnels just after period 7's wave.

| Role | CPU s a period, median | At most | Peak MiB |
|---|---|---|---|
| Honest authority | 2.65 | 3.84 | 97 |
| Cache | 1.22 | 5.87 | 54 |
| Load generator | 1.63 | 14.86 | 243 |
| Relays | 6.41 | 9.88 | 105 |

The generator was late by 15 to 21 ms at p99, except in period 8, where it was 1.0 s.

## A second run

Four periods at 5364b53 on the same machines, which started 7 to 8 s late, within the warm-up. It has the change that lets a
cold client keep its ranges through lasting refusals (5c15a15). All five promises passed.

| Period | What | Margin | Delta, bytes | Warm p99 | Cold p99 |
|---|---|---|---|---|---|
| 1 | Running clients fetch ahead | 14.32 | 2,126 | 0.80 | 3.26 |
| 2 | The 20 busiest caches go silent | 14.29 | 2,394 | 1.46 | 5.38 |
| 3 | Five cut off from four | -44.45 | 1,886 | over 60 | 59.4 |
| 4 | Healed | 14.01 | 3,655 | 1.10 | 5.25 |

In period 1, 99.9% of the 1,799,942 running clients used the new list within 14 ms of the top, and the last within 63 ms.

## What limits it now

**The links.** In period 1 a sampled cache sent about 95 Mbit/s for nearly 9 s. Cold waits follow the bytes.

**Weights that move for no reason.** The delta was two to four times its usual size in periods 4 to 9. My first guess was
that fewer votes were merged, and I had designed a rule that counts an absent vote as the parent's value. But period 4's
document names all nine votes. The liars multiply every weight, which moves most medians from one honest measurement to the
next. They move again whenever the liars' weights or the set of voters change. Every weight stays in the honest range, and
the cost is 0.2 to 0.6 s for warm clients and up to 3 s for cold ones.

A wider clamp would stop it. This is a model of 20,000 relays with 10% noise, not the product:

| The parent's weight is kept between | Moved by two liars | Follows a true rise of 10% | Mean error then |
|---|---|---|---|
| The medians, as now | 83% | 100% | 0.0% |
| The fourth lowest and fourth highest | 28% | 89% | -2.4% |
| The third lowest and third highest | 0% | 73% | -4.7% |

That is coarsening the weights in every period to save bytes in a few, so the rule stays.

**A period with no document.** Neither side of the partition has a quorum, so the document rightly came only after the heal:
within 1.5 s of it, 34 s past the top. Clients that held the last list kept using it. But 18,263 of them all, and 20,201 in
the second run, had not got the new one when the lab gave up at 60 s, so 5c15a15 did not help here. The wait between tries
grows to half a period, and a client that just misses the document at 34 s may not ask until 64 s.

Those clients also asked about 18 times each in vain, and hedged 6 times. The load machines were 94% busy, so the rig made
some of the hedges, and this period's waits measure it too. A shorter back-off would add to that load. Asking fewer caches
before believing that a document is missing would lessen it, but helps stale caches to hold a client back. Neither was tried.

## Release 0.2

The same 730 machines couldn't be had, so the run at 4a1222a used 370 of twice the size: two caches to a host with four cores
and 200 Mbit/s, and two generators to a host. I expected the tunnels to become the bottleneck again at twice the rate. They didn't: at
a wave's peak the median host was 45 to 50% busy and the busiest 70%, outside the partition. A shared cap is a little kinder than two separate ones,
though each cache paces itself. A rehearsal at 87c2323 with a host for each of 40 caches gave 0.54 and 2.34 s calm, and 0.62
and 3.81 s with silent caches, which agrees with the first and sixth rows here.

| Period | Faults | Delta, bytes | Refusals a hundred clients | Warm p99 | Cold p99 |
|---|---|---|---|---|---|
| 1 | | 2,090 | 2.6 | 0.51 | 2.50 |
| 2 | | 1,506 | 1.4 | 0.29 | 2.27 |
| 3 | Two liars | 2,034 | 2.4 | 0.36 | 2.46 |
| 4 | Two liars; a third has no power | 1,694 | 1.6 | 0.30 | 2.30 |
| 5 | The same | 2,170 | 2.6 | 0.37 | 2.46 |
| 6 | The 20 busiest caches go silent | 2,482 | 1.3, and 13 requests that timed out | 0.60 | 3.62 |
| 7 | Five cut off from four | 1,806 | 50 | 37.4 | 37.4 |
| 8 | Healed | 3,138 | 6.1 | 0.55 | 3.07 |

Both weaknesses of the first run are gone. Liars no longer change the delta's size, and nobody was left without the late list:
99% had it 4.4 s after it was published.

The warm p99 is a step, not a slope. A quarter of the clients are 250 ms away, and one of those that is refused needs 0.5 s. So
periods 1 and 5, with the same share of refusals, fall on either side of the step. The 0.29 s of period 2 owes much to a small delta, and
shouldn't be quoted alone.

Cold clients among silent caches took 3.6 s here and 3.8 s in the rehearsal, against 2.7 s on one machine's shaped links. I haven't
found out why. In period 7 the waiting clients made 22 requests each, and the generators were 1.1 s late, so that period measures the rig too.

## Release 0.3

The stand-in has not been run with this release, whole or at a tenth: no machines could be had, whether 6 or 370. So no checker has judged a history of 0.3 with
400 caches, and nothing shows what its pulled datagrams cost on real machines and tunnels.

The nearest figure is [simulated](../design/simulating-the-herd.md): `lanternway-lab simulate` on `scenarios/herd/default.toml`, with 2,000,000 clients, 400 caches and 40 fallbacks. At f149899, with seed 61001,
a delta of 2,530 B and a snapshot of 495 kB, that gave 0.48 s warm and 1.57 s cold. It has no fault, no round and no processors.

Two things may make the real run worse. Above, caches whose real limit was under their stated one caused the longest waits, and caches that overstate their links
were also the worst loads that the search found for the new client. And a host's 12,500 clients share one address, which 0.3's caches count as one party.
