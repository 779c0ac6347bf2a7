# A paused cache left its link idle

On sockets, caches with 0.06 of a core left 85% of `lasting-overload` without a list, where the simulation left 30%. [An earlier entry](a-tenth-of-a-core.md) saw the links two thirds idle, and didn't profile it.
Unless they say otherwise, figures are from **sockets** on five cores of a busy machine, on seed 1, shrunk three times, with clients that ask as those of 0.6 do.

## The cause

Under `perf`, key agreements had 4% of such a cache's time. Counters showed a line of 12 s, and yet only 25 replies a second on a link that carries 160.
A process that has a quota runs for a few milliseconds, and then stands still for up to a tenth of a second. The scheduler remembered only 10 ms of unused link. So each run could send 10 ms of bytes, of which offers took the first, and it spent the rest of its quota on reading.
The simulated processor is slow but even, so it never showed this.

## The fix

The scheduler averages the pauses in which replies waited, and may send twice that much of the link at once, up to 100 ms. A server that isn't held up has its 10 ms as before, and a single long pause gives it 20.
`a_server_that_runs_only_now_and_then_fills_its_link_and_does_not_overfill_it` fails without it.

| Share of a core | Gave up at 10 s, of 15,000: before | With this alone |
|---|---|---|
| 0.06 | 12,278 to 13,334 in five runs | 6,079 |
| 0.13 | 43% in an earlier run | 2,491 |

Its cost is such a burst in the queue of the link. The lab's holds 100 ms, and dropped up to 1 MB of 43. A shallower queue wasn't tried.

## Where the time goes

| Part of a cache's time at 0.06 | Before | With the fix, and clients that wait a minute |
|---|---|---|
| Opening questions | 4% | 15% |
| Sealing and sending replies | 3% | 9% |
| Confirming places | 14% | 8% |
| Answering knocks | 12% | 7% |
| Reading datagrams | 7% | 4% |
| Connections | 16% | 11% |
| Being stopped and continued by the lab, in five threads | About 22% | About 20% |

The kernel has half of it, and `sendmsg` a sixth. No function of ours has over 1%. A short datagram and its answer cost about 14 µs, a delta 75, and a connection that is refused 55.

## Streams that were left

Behind [the door](a-door-that-drops-handshakes.md), four fifths or more of the connections had been closed before they were accepted. Each was still parsed and refused. Those that lay in the kernel's queue until the line had gone were opened and sent a delta, since the server no longer counted as crowded.
They are now closed unread, for as long as they keep coming.

| **Simulated** at 0.05, seeds 1 and 2, clients wait a minute | p99 | Key agreements | Unread bytes |
|---|---|---|---|
| Before | 17.0, 17.9 | 15,308; 15,634 | 11.0%, 12.6% |
| Closed unread while replies wait | 17.1, 17.7 | 15,397; 15,424 | 10.3%, 10.3% |
| Closed unread at any time | 17.2, 17.7 | 13,636; 13,628 | 1.3%, 1.4% |

The simulation charges a connection the same however it ends. On sockets the three rows gave 18.2, 21.1 and 16.6 s at 0.06, which is noise. The last row would also drop a calm server's question from a peer that closes its side and still reads, so the rule that was kept lies between the two.

## What failed

I expected that the division of time between reading and turns was at fault, since one pause in a step of reading shuts reading off for seven. It hardly matters.

| With the door, and clients that wait a minute | **Simulated** p99 at 0.05 | Sockets at 0.06 |
|---|---|---|
| As it is: by time, and seven eighths for turns from a line of 3.5 s | 17.0 | 18.5 |
| By counted work | 17.0 | 20.6 |
| That, and turns first from 1.75, 0.9 and 0.26 s | 16.8, 16.6, 17.4 | 18.7 for the second |
| That, and reading first up to 14 and 35 s, since a place is the cheapest refusal on a full link | 44; 981 gave up | |
| The first of those, and no answer to knocks beside a line of 2 s | 960 gave up, and the authorities took 30,000 connections | |

Leaving knocks unanswered was also worse with the fix alone: 7,170 gave up for 6,079. A client whose padded question was lost has only knocks left.

## The floor

The lab's floor now counts processors, at one datagram read, one agreement and one send for each client: 82 µs. At 0.06 six caches have 96 µs for each client that arrives, so the links still set the floor of 6.5 s.

## The result

These have all of the above, the door, and the client that pauses in a crowd. The last rows give each cache its true share, with `--set run.caches=4 --set clients.count=30000` and no shrinking. Each figure is one run.

| Size | Share | Gave up at 10 s: before | After | p99 if clients wait a minute | Floor |
|---|---|---|---|---|---|
| Shrunk three times, seed 1 | 0.13 | 43% | Not run | 11.7 s | 6.5 |
| | 0.06 | 82 to 89% | 33% | 20.8 s | 6.5 |
| Four caches, seed 9402 | 0.13 | 1.2% | 0.6% | 10.1 s, which is that of the run with 10 s | 5.8 |
| | 0.06 | 59% | 9% | 11.6 s | 5.8 |
| Four caches, seed 1 | 0.06 | | | 13.8 s | 6.6 |

So caches at their true share are at about twice the floor, and **the shrunk load at 0.06 misses that.** There a cache has a fiftieth of a core. The lab stops it for up to 200 ms, which is longer than the link's queue can last, and the stopping takes a fifth of the share.
A client then costs about 200 µs: 75 for its delta, 45 for two offers and a confirmation, 20 for connections, and the rest for the stops. Twice the floor allows about 160. No run had idle cores, and none had a real quota in place of the lab's signals.

## A crowd behind a few addresses

With all clients behind ten addresses, at 0.06 and a minute's wait, the **simulated** p99 is 26.6 s. It is 35.3 without the two changes here and the client's pauses, and 13.5 with a whole core. On sockets it was 51 s, in a void run.
Such a crowd waits in side lines, and only the common line raised the turns' part of the time above a quarter. Counting side lines too gave 21.2 s. It wasn't kept: one range could then fill its own line, and cut the reading of everyone's datagrams to an eighth during its flood.

Turns now get at least the shares of the wide ranges that have side lines. That needs fourteen ranges to reach seven eighths, and so many could fill the common line anyway. A crowd in four ranges or fewer gains nothing.

| **Simulated** p99 at 0.06, seeds 1 to 3 | Ten addresses | Forty |
|---|---|---|
| Before | 26.9, 29.4, 27.4 | 16.3, 17.2, 17.3 |
| The larger of the line's part and the shares | 19.9, 27.6, 18.0 | The same |
| Their sum, with each side line counted | 21.8, 23.1 | 16.5, 19.7 |
