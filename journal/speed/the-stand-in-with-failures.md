# The stand-in with failures

## The questions, written before any machine was borrowed

1. Do [the tenth's figures](the-herd-on-separate-machines.md) hold with 400 caches and 2,000,000 clients? Each cache's load is the same, but the nine authorities don't grow. They face ten times the
   followers, and ten times the clients that turn to them when a list is late or caches fail. One machine holds a twentieth of this herd, and the simulation runs no round.
2. Do the grown network's figures hold? They are from a hundredth of it, on one machine whose caches waited for a core up to 45% of the time, and the list's way to more than 20 caches was only simulated.
   The same hosts can run a fifth of it, with 400 caches, though without phones' slow downlinks, which the lab shapes only on one machine.

The smallest layout that has held the whole herd is [370 hosts](the-stand-in.md#release-02). A tenth runs first, on hosts of the same shape and with the same build, since the comparison needs that, and a slip costs a tenth there.

## The rig

It was that of release 0.2, with 4efa28dc. Each host of four cores had two caches and 200 Mbit/s each way, or 12,500 clients behind one address. All clients were in one /16.
Each host sent each peer a datagram every 15 s, so that no tunnel was idle. One authority's host lost its power 9 to 14 s before the cut of period 4, and was started again 50 s later.
The tenth took 56 core-hours, and the whole 570.

## The stand-in

Waits are p99 seconds, warm and then cold. The seeds were 551201 and 551301. The checker passed all five promises in both runs, and exposed both liars.

| Period | Faults | The tenth's delta, bytes | The tenth | The whole's delta | The whole | Cut to signed | On to 99% of caches |
|---|---|---|---|---|---|---|---|
| 1 | None, and no client knows its guards | 2,229 | 1.66, 2.11 | 2,597 | 0.53, 2.02 | | |
| 2 | | 2,889 | 1.73, 2.46 | 2,413 | 0.30, 1.90 | 0.50 | 0.36 |
| 3 | Two liars | 2,009 | 0.28, 1.76 | 2,217 | 0.28, 1.76 | 1.20 | 0.46 |
| 4 | Two liars, and a third has no power | 2,117 | 0.27, 1.95 | 2,129 | 0.28, 1.68 | 1.19 | 0.88 |
| 5 | A third of the caches fail at the peak | 2,389 | 3.46, 5.50 | 2,397 | 2.72, 6.59 | 0.43 | 0.34 |
| 6 | The list is 20 s late | 2,645 | Void | 2,145 | Void | 45.3 | 0.38 |
| 7 | | 2,093 | 0.28, 2.46 | 2,185 | 0.30, 1.81 | 0.42 | 0.35 |

**In calm periods the whole is better than the tenth.** A likely reason is that among 400 caches fewer clients draw only popular guards. On simple paths one period of the whole gave 0.38 and 1.68 s.
The tenth, in turn with release 0.4 on seeds 551211 to 551213, gave these:

| | 0.4 | Now | Target |
|---|---|---|---|
| Warm | 0.87, 0.66, 0.74 | **0.53, 0.54, 0.53** | 0.52 |
| Cold | 1.82, 1.76, 1.94 | **1.92, 1.78, 1.78** | 1.4 |
| The median cache's CPU, s | 0.84 to 0.94 | 0.24 to 0.27 | |

Warm waits are at their rooflines, which are one round trip of 0.25 s, or two for a client that is refused. Cold ones follow the links: useful bytes alone filled 82% of them through the wave.
Both builds were faster here than on [hosts of two cores](the-herd-on-separate-machines.md), since a popular cache can borrow its neighbour's.

**The authorities didn't notice the size.** One used 5.1 s of CPU a period in the tenth and 5.2 in the whole, and 84 MiB in both.

**Period 6 measures the rig.** A host can't hold 12,500 clients that all poll: the generators were 13 to 17 s late, while the median cache's host was a third busy. For what it is worth, 99% had the list 35 s after it came, and
5,061 of the 2,000,000 never did. I knew that from the tenth, and kept the period for the authorities' sake.

## A late list that the rig can hold

So `late-list-catching-up` ran too, with 400 caches and 500,000 clients. That is half the load on each fallback that the tenth had, where 99% got the list in 4 s. I expected better.
**Instead 15% of the running clients never got that list.** The generators were 0.39 s late, which voids the period and explains none of it. So here the tenth's figure did not hold, and
[the cause was in the client](../bugs/downloads/swamped-fallbacks-kept-clients-from-their-guards.md). All nine authorities served the next list 0.8 s after its cut.

## The grown network

These had whole lists, round trips of 30 to 250 ms, and 0.5% loss. Caches kept to their stated links by their own pacing. No client had a slow line or blocked datagrams, so the load is kinder than `grown`. The seed was 551202.

| | A hundredth on one machine, with phones | A fiftieth | A fifth |
|---|---|---|---|
| Caches; clients in the herd | 20; 30,000 | 40; 60,000 | 400; 600,000 |
| An ordinary hour | 2.0 to 2.1, 16.6 to 17.4 | 0.92, 2.6 | Lost |
| The herd with failures | 5.1 to 10.5, 32 to 42 | 11.9, 21.2 | 14.3, 32.3 |
| Its cold floor | 14 to 24 | 11.3 | 13.7 |
| Cut to signed; on to 99% of caches | | 0.80; 0.71 | 0.96; 0.97 |

Every client of the herd finished, and the generators were 21 ms late at most. **The hundredth flatters the warm wait,** by a third or more. I haven't found out why. The busiest caches' hosts were over 90% busy in the fifth.

The fifth's report fails. All its generators gave period 1 up, since no cache gave them an earlier list within their twenty tries, and they ended with that error after period 2.
The authorities were still starting then, under 400 new followers, which is the likely cause. I didn't spend another 200 core-hours on the ordinary hour.
