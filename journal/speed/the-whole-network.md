# The whole network

[Where the time goes](where-the-time-goes.md) has the runs on separate machines, and [witnesses take turns](witnesses-take-turns.md) overtakes the section on a late list.

## The problem

The target is 2,000 caches and 3 million clients, and nearly every figure was from a hundredth of that. The one larger run, a fifth on separate machines, took 14.3 s warm where the hundredth took 5 to 10.5. Nobody knew why.

## What a simulation costs

These are `scenarios/whole/` at 410ea8b9, on one thread of a busy AMD EPYC. A part of the network is simulated with `--set run.caches=200 --set run.fallbacks=4 --set clients.count=300000`, here for a tenth.
From a tenth up, each fallback has its true load, and the nine authorities have that part of their true links. Every cache has one core. Signing the history takes 25 s and 1.2 GB of each run.

| Load | Processor time | Peak memory |
|---|---|---|
| A hundredth, with whole lists (`grown`) | 3.3 min | 2.6 GB |
| A tenth, with whole lists | 27 min | 23 GB |
| All, with whole lists, extrapolated | 4.5 hours | 220 GB |
| A tenth, with maps and a region lost | 4.4 min | 3.6 GB |
| All, with maps | Stopped after 57 min | 28 GB |
| A tenth, with maps and a late list | Stopped after 12 min | Over 31 GB |

So whole lists can't be run at full size in 45 GB. The 90,000 cold clients alone hold 3 MB each, and all finish at about the same time. Maps fit, but that run didn't end within an hour.

I looked for a large gain, and found none. The profile is flat: no function has over 3.2%. Most of the time is the real download's step for each packet and the libraries under it, and the simulator's own functions have about 6%.

| Option | Result |
|---|---|
| A heap in huge pages | 21.6 s fell to 17.6 s, in one run of each at 8,000 relays. Keeping freed memory gave 1.1 s of that. Kept |
| Waking a client less often | Not tried. It would change the first flights by which a client measures its line |
| Sharing checked blocks among clients | Not tried. It needs a hook in the download, and the drafts and 600,000 waiting clients would still not fit |
| Several threads, in steps of the shortest path | Not tried. It saves no memory and no processor time, and both ends of a connection share one record |

## Why the larger run was worse

It wasn't the size. In virtual time a larger part is *better*. These have whole lists and `--shrink 6`, and are p99 seconds.

| Caches | Fallbacks | Seed | Warm | Its floor | Cold | Its floor |
|---|---|---|---|---|---|---|
| 20 | 4 | 1 | 10.2 | 5.0 | 49 | 26 |
| 20 | 4 | 2 | 15.1 | 9.0 | Over 60 | 30 |
| 20 | 4 | 3 | 9.1 | 4.0 | 50 | 24 |
| 20 | 4 | 4 | 17.4 | 10.5 | Over 60 | 31 |
| 200 | 4 | 1 | 6.7 | 2.2 | 37 | 18 |
| 200 | 40 | 1 | 6.7 | 2.2 | 34 | 18 |

Twenty caches are dealt eight speeds, so the four slowest come once more than the rest, and the slice has 13% less than its share. Which six fail then decides the wait.
My first guess had been that a hundredth flatters by having ten times its share of fallbacks. The last two rows refute that for warm clients. It is worth 3 s to cold ones.

The earlier run had changed two things at once, its size and its machines, and a fiftieth on the same machines had already taken 11.9 s. Two of their properties reproduce the loss in virtual time, with the download of 0.5.1, 40 caches, `--shrink 3`, and no slow lines:

| One run of each | Warm | Cold |
|---|---|---|
| As it is | 8.7 | 40 |
| All clients behind 16 addresses, as they were behind their hosts' | 11.5 | 49 |
| Caches held to a fifth of a core, so that the fastest can't send what they state | 21.0 | 56 |

An eighth of the caches state 350 Mbit/s, and are 43% of all guards. On those machines packets passed through tunnels that carry a few hundred Mbit/s, for two caches together, and the busiest were over 90% busy.
The fifth of a core is not fitted to them, so this shows a sufficient cause and doesn't prove it.

## Results

Each is one run on seed 1, in p99 seconds with the floor in brackets. The two restarts are of a build a little later than 410ea8b9, with the same scheduling of downloads.

| Load | Part | Holds | Build | Warm | Cold | The authorities' share of bytes |
|---|---|---|---|---|---|---|
| `herd` | A hundredth | Lists | 410ea8b9 | 8.4 (4.9) | 40 (25) | 0.2% |
| `herd` | A hundredth | Maps | 410ea8b9 | 2.6 (0.8) | 3.6 (3.1) | |
| `herd` | A tenth | Lists | 410ea8b9 | 6.0 (2.1) | 35 (17.7) | 0.7% |
| `herd` | A tenth, `--shrink 6` | Lists | 262f3030 | 5.8 (2.2) | 33 (17.7) | 0.2% |
| `region-lost` | A tenth | Maps | 410ea8b9 | 3.7 (0.8) | 4.9 (3.1) | 0 |
| `region-lost` | A tenth, `--shrink 6` | Lists | 262f3030 | 7.0 (2.3) | 35 (18.1) | 0.4% |
| `all-restart` | A tenth | Maps | | 8.6 (1.6) | 6.9 (3.1) | 1.2% |
| `all-restart` | A hundredth | Maps | | 7.9 (1.8) | 8.0 (3.1) | 1.3% |

The run of the whole with maps fitted in memory, but had not ended in the time that there was. So no waits are known for more than a tenth.

**A lost region.** One warm client in a thousand took over 11 s. A client whose four guards are all silent asks no witness for 10 s, so that a long path shows it to no more servers. With a third of the caches silent, about a hundredth of the clients have no live guard, so the p99 lies close to that step.

**A restart.** Warm clients without UDP took 15 s, and the others 4 s, at both sizes. That alone makes the p99. Only knocks found a guard that was back, so those clients stayed in the authorities' lines. Since 9c3818b5 they connect again.
In a hundredth with maps and `--shrink 6`, they take 11 to 17 s with that rule switched off, and 4.0 to 5.3 s with it, on the same seed. On three more seeds it is 5.0 to 5.7 s, beside 4.0 to 4.6 with UDP.

### A late list

This is the one thing found that is worse at size. The runs have maps and `--shrink 6`, and the build of the restarts.

| | A hundredth, with ten times its share of fallbacks | A tenth |
|---|---|---|
| From publication until 99% had it; the floor | 4.6 s; 3.4 s | 10.0 s; 2.9 s |
| Datagrams that overflowed at the fallbacks | 0 | 58% |
| Connections to authorities, for each client | 0 | 0.95 |
| Servers that see a warm client | 7.0 | 10.0 |
| Requests counted as `wrong`, though no server lies | 0 | 2,456 |

While the fallbacks keep up, each waiting client puts eight questions to them, which take them a millisecond in all. For 3 million that is 3,000 s of work in about 30 s, and the 40 fallbacks have 1,200 s.
So they can't keep up, and their silence sends clients to the authorities. Clients would have to ask witnesses at most a third as often, or fewer of them ask at all. [They now ask less often](witnesses-take-turns.md), and [the `wrong` requests had two causes](../bugs/honest-servers-were-called-wrong.md).

## 2,000 real caches

`bench/many_caches.py --period 24` ran them with 300 relays on 32 idle cores, three times in turn before and after [referrals began with listed caches](../bugs/one-stranger-kept-every-empty-cache-closed.md#a-second-fix). The network's three fallbacks restart and lose their data with the rest. There are about four lists, not thirteen.

| p99, s | Before | After | A cache's CPU, after | Snapshots a cache from authorities |
|---|---|---|---|---|
| Joining | 5.3, 3.5, 3.0 | 3.1, 3.2, 2.6 | 21 to 23 ms | 0.035 |
| From a calm cut until the list is stored | 2.3, 1.7, 1.6 | 1.5, 1.6, 1.6 | 37 to 39 ms a period | 0.004 |
| All restart | 4.3, 5.3, 5.2 | 4.2, 4.9, 4.9 | 60 to 63 ms | 0 |
| All start empty | 6.1, 6.4, 6.4 | 6.6, 7.2, 6.3 | 81 to 89 ms | 0.037 |

The targets are 15 s and 0.05. The waits are the machine's: 2,000 times 85 ms fill 32 cores for 5.3 s. The profile is flat, and nothing was found that grows faster than the list.

On eight cores the same crowd took 22 s at 410ea8b9, and authorities sent a whole snapshot for each cache. A cache turns to them 10 s after its first referral, so a crowd that is slower than that for any reason loses what feeds save. That also explains the earlier runs of 1,000. It remains so.

## The question for separate machines

Do the waits hold on real hosts at a tenth of the target, and if not, why? They are 8 s warm and 28 s cold with whole lists, and 2 and 4 s with maps, with two liars, a power cut and a late list.

One machine can't say. A tenth moves 55 GB in 40 million packets within about 30 s, beside nine authorities that need two cores each. The simulation runs no round and no kernel, and charges caches by a table of costs. And the only run on real hosts was worse than its simulation, for reasons that are so far only reproduced.

A tenth is the smallest part in which a fallback has its true load. `scenarios/grown-tenth.toml` takes 200 hosts, and these things are ready for it:

- No host sends over 240 Mbit/s unless one cache does, and such a cache has its host to itself.
- Clients' hosts sign the history themselves. Fetching it from caches that had just started lost the earlier run its first period.
- Clients apply their own slow lines and blocked datagrams, which the earlier run lacked.

Clients still share their hosts' addresses, which cost a third in the table above. If the warm wait misses, simulate the same seed with `clients.shared_addresses` first.

### Rehearsals

`lab/lab/rehearse.sh` ran it three times on one machine, with a dozen caches or fewer, one host of clients, and the power cut. The checker passed each, and exposed both liars. Their waits say nothing of the target.

The one at 50,000 relays found two faults of the rig, either of which would have cost the run a period.

- **A map's delta had 178 kB, where 5 are usual.** Relays on hosts drew their ports as unevenly as real ones do, so thousands shared one address and port, and a map tells relays apart by those. A host now has 5,000 relays, spread evenly over 4,096 ports. At 10,000 relays the map's delta is then 1.8 kB, beside the list's 3.2. That was not rehearsed again at 50,000.
- **Generators were over 0.1 s late.** The machine was full. But they and the caches also used up to 19 s of a core in a period, for which 25 s lie between a cut and its top. The period is now 90 s, and a host has at most three caches.
