# An authority's CPU at 80,000 relays: 12 s is missed

The target was 12 s in a period of 60 s, under `scenarios/ten-times-steady.toml`. [The last figure](waking-less-often.md) was 17.7 s, with two cores for each authority.
With all nine and the relays on 20 cores of an otherwise idle machine, the same load costs 25 s. I didn't find how much of that difference is the machine, and how much is later code.

## What was changed

The shares are from a profile of one authority for the 40 s after a cut. Each is the most that its change could gain alone.

| Cost | Share | Change |
|---|---|---|
| Finding an entry took 17 misses in the processor's cache | 2.7% | Guess its place from its id, in under five looks. Chosen ids cost at most six more than halving |
| Every entry was held against the sanctions once a second, for one alert | 2.6% | Only after a new list or configuration |
| The merge parsed each exit policy for each vote | 1.6% | Only a policy that has changed |
| Ticks, syncs and packets for small batches | Not separable | Uploads gather for 40 ms, not 10. Peers' word of their stamps takes the round's lane, and no longer ends that nap. A long batch does |

## Result

These are three alternating runs of each commit, built without LTO. The CPU is the mean of nine authorities in the first 60 s after the first cut. `upload-burst` ran on 12 other cores meanwhile.

| | c6fa3f01 | 5c159dcd |
|---|---|---|
| CPU | 24.9, 25.0, 24.1 s | 23.2, 22.8, 24.4 s |
| Median of the prober; protocol; links; disk; public port; files | 9.0; 6.6; 3.6; 2.6; 2.2; 0.4 | 9.2; 5.7; 3.2; 2.3; 2.4; 0.2 |
| Receipts a second in a burst over nine origins | 4,109, 5,180, 5,886 | 5,042, 4,838, 4,387 |
| The same at one origin | 4,365, 4,125, 4,783 | 3,914, 4,197, 3,716 |

So the median fell by 7%. I expected the nap to halve the links and the disk, and it took an eighth off them. It may cost a burst up to a tenth of its rate, though the ranges overlap.

## The floor

A probe costs 115 µs, of which nearly two thirds is the kernel's, for both ends of a connection on one machine. The probes and the public port alone take 11.6 s here, so 12 s needs fewer probes or separate machines.

| Not built | Why |
|---|---|
| Probe each relay less often than once a period | It would meet the target by making `Running` staler. At hourly periods a sweep already takes 20 minutes |
| Check the first sweep's answers in batches | It is 6% of the profile, and half could go. But only the first period after a start has it |
| An index of the certificates that peers ask backing for | It is 1.2%, and only for five periods after a loss. This scenario's authorities start in that state |

The scenario's first period is its dearest for those last two reasons.

## A second look

The prober was left as it is. With the whole network on four cores, at `4a2ed47` and without LTO, an authority took 19 to 20 s, and its prober only 2.6. The protocol took 7.4, the public port 2.5, the links 2.3 and the disk 2.2.
That run was starved, and I didn't count its probes, so it only hints that a probe's 115 µs is mostly the price of waking idle cores.

Either way, the threads other than the prober take 14 to 17 s in these builds, so free probes wouldn't meet the target. Their profile is flat: going to sleep and waking is 7% of the process, and no other function has over 2.1%.
What is left is the load itself, in which 5,200 relays a period each upload to all nine.
