# The herd on separate machines

Its last section is overtaken by [silence in an outage](silence-in-an-outage.md).

## The question, written before any machine was borrowed

On one machine, releases 0.2 and 0.4 both gave 0.51 s warm. On separate machines they gave 0.62 and 1.0 s. Holding each cache to half a core reproduced that, and the line and the cheaper cache cure it there.
But that stand-in was fitted to the old code. Loopback charges a packet's receiving to its sender, takes a batch of datagrams whole, and has no interrupts.

So does the cure hold where each cache has its own kernel and pays for its own packets, and if not, what is the bottleneck there? One machine can't say.
Twenty caches and 100,000 clients load each cache as the whole network does, so they are enough to find a bottleneck. The target's own size, which is twice that, is run once on the finished code.
That run has a second question. Does a herd that waits for a late list delay the authorities? On one machine the herd's generators starve them of cores, so it can't tell.

## The machines

Caches and authorities had two virtual cores each, and caches' links were capped at 100 Mbit/s each way. Each client machine had four cores and 6,250 clients, at 30, 103, 177 or 250 ms. Packets had 1,500 bytes.
They pass through tunnels that run on each machine's own cores, and those took twice the processor time that a cache did. Processors vary by up to a factor of two. All clients were in one /24.
Builds of 0.5 had no link-time optimisation. Guards were drawn as on simple paths, unless said. Waits are p99 seconds, warm and then cold.

## Twenty caches

| Build | Calm | Requests a warm client |
|---|---|---|
| 0.4 | 0.79, 2.24 | 1.58 |
| 811632ef, four runs | 0.61 to 0.62, 2.24 to 2.40 | 1.52 |
| The same, stating 90% of the link | 0.61, 2.88 | 1.53 |

I guessed that the links carried less than stated, and the third row refuted that. Two profiled caches used 0.18 and 0.26 of a core. Timing small datagrams each way then showed the cause: the busiest cache's way *in* had a queue of 50 ms and lost 16%, and no other had either.
That is padding, which [was then cut](padding-to-the-fragment.md).

## Forty caches

Seeds were 917301 to 917303. I ran 5c159dcd in the belief that it had the shorter padding, and found out only when its simulated bytes hadn't moved. So the table shows that change and its neighbours by themselves. The build of ee47a612 also had a trace in it, switched off.

| | 0.4 | 5c159dcd | ee47a612 | Target |
|---|---|---|---|---|
| Calm, warm | 0.99, 0.99 | 0.61, 0.61, 0.61 | **0.61, 0.61, 0.61** | 0.52 |
| Calm, cold | 1.57, 1.58 | 1.84, 1.84, 1.98 | **1.79, 1.94, 1.89** | 1.4 |
| Slow requests, of 200,000 clients | 45,000 | 16,000 | 6,400 | |
| `third-fails-behind`; requests | 8.4, 15.2; 11.8 (void, 0.11 s late) | 7.7, 13.6; 6.7 | **5.6, 11.5**; 3.4 | 2, 8.3 |
| Three calm periods with true guards, warm | | 2.75, 0.30, 0.30 | | 0.3 in the third |

A second seed of `third-fails-behind` on 5c159dcd was void, with a generator 9 s late. The checker passed all of these runs.

**Calm, warm.** The two busiest caches' machines were still 93 to 97% busy, and 3% of clients met silence. For the furthest that is 0.33 s of patience and a round trip of 0.26, which is the 0.61. Under 1% would give two round trips, or 0.52.
Once clients have settled on guards, it is one round trip.

**Calm, cold, is slower than 0.4.** The simulation gives 1.92 s when all clients are in one range, and 1.38 if ranges have no shares. Their pulls then wait in a side line, whose promise ignores what unproved questions take of the spare link, so clients wait at popular caches that never serve them.
Release 0.4 has that fault too. That it shows more now, because popular caches answer far more questions, is only reasoned.

| Simulated, on two seeds ([the patch](uplink/trials.patch)) | Cold |
|---|---|
| As it is | 1.92, 2.03 |
| Side lines served in order of arrival; or a shorter debt | No gain, on one seed |
| Promises that count the unproved, and other side lines by their length | 1.58, 1.95 |
| That with a shorter debt | 1.78, 1.70 |

Those gains are near the noise, and each needs more rules, so none was kept. [A later one was](a-promise-that-forgot-the-pool.md).

**With failures,** the live caches' machines were 84 to 100% busy, and over half overflowed their receive buffers. Goodput was 71% of the links on 5c159dcd. The limit there is packets, and no longer bytes or key agreements.

## A late list

This was `late-list-catching-up` with forty caches, of which thirteen came back empty, and 100,000 running clients. There was one run of each build.

| | 5c159dcd | ee47a612 |
|---|---|---|
| Authorities seen to serve the late list | **5**, which fails the checker's `recovery` | 9, within 0.6 s of its signing |
| The next list, from the cut until all nine served it. The deadline is 7.5 s | 2.8 s | 0.9 s |
| Until the caches had it | 1.4 s | 0.7 s |
| Until 99% of clients had the late list | 10.7 s | 7.3 s (void: the generator was 1.2 s late) |

The clients' side is far from the simulation's 1.5 s. They made about 30 requests each, and every authority was sent over 400,000 datagrams and had both cores full. Swamped fallbacks look dead, and that sends clients to the authorities. Nothing was tried for this yet.

## The second question, written before machines were borrowed again

Both faults above showed only on separate machines, and their cures were fitted to simulations of them. Do cold starts now beat release 0.4's there, and does a late list's herd still swamp the authorities?
Only the same forty caches and the same loads give figures that can be compared.

These ran 81284fba on seeds 938101 to 938103, before [head starts were bounded](a-head-start-needs-a-line.md). One client machine was lost with its records. So 3% of the clients are missing, and each report fails for that reason.

| | Before | Now |
|---|---|---|
| Calm, warm; cold | 0.4, on the first seed: 0.96; 2.00 | 0.61 on each; 1.60, 1.66, 1.28 |
| `third-fails-behind`, one run | 5.6, 11.5 | 6.5, 13.4 |
| Until 99% had the late list | 7.3 to 10.7 | 4.1, 4.4, 3.8 |
| Requests for it | About 30 | 22, 25, 25 |
| Datagrams sent to one authority | Over 400,000 | 12,000 to 37,000 |
| The next list, until all nine served it | 0.9 to 2.8 | 0.30, 0.29, 0.31 |

The checker passed `recovery` in all three late runs. Only the first row's two columns come from the same machines, and 0.4's cold wait was 1.6 s on the earlier ones.
