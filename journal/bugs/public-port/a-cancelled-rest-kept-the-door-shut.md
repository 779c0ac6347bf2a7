# A cancelled rest kept the door shut

## The problem

A server with a line [rests between rows of connections](../../speed/connections-starved-the-line.md), for up to seven times as long as the row took.
The listener's sweep cancels that wait once a second. The row's count had been reset by then, but not its start, so the rest counted as part of the next row.

Once a rest reached a second, every sweep cancelled one, and each earned another second. The server then took 16 connections a second for as long as its line lasted.
Followers, probes, `/health` and an authority's uploads all come that way. No release had the bug.

## How it was found

By reading, and then on a real cache with a capacity of 1,000 kB/s. It got 2,000 joins a second from 200 ranges and 300 connections a second, which took a sixth of a core.

| What else happened | `/health` afterwards |
|---|---|
| Nothing | 1 to 2 ms |
| The process was stopped twice for 0.3 s | No answer in the remaining 14 s, and the backlog was full |
| It ran for 5 ms of each 100, for 3 s | The same |
| The same stalls, before there was a rest | 1 to 2 ms |

## The fix

A row keeps the end of its rest, and a call that follows a cancelled one waits only for that.
Starting the next row before the rest would also have worked, but each sweep would then cut a rest short. That was only reasoned.

The test is `a_stall_costs_one_rest_though_that_is_cancelled`. Ten rows took 4.5 s before, and take 1 s now.
On the real cache, `/health` took up to 1.7 s during the 3 s of stalls, and 1 ms from a second after them.

## A full link caused rests too

The server also rested when its replies waited only for the link, though that sends none of them sooner. So while it had a line, far fewer connections filled its backlog.
It now rests only while the link has gone unused for 5 ms. That loses part of what the rest gains. It was kept because a flood must not do more harm than before there was a rest.

Each figure is from one run, mostly on shared cores. The connections came at 4,000 a second, and their clients left after 0.75 s.

| | No rest | A rest for any line | Only while the link is unused |
|---|---|---|---|
| `/health`, at 1,000 kB/s and 2,000 joins a second | Up to 0.4 s | Mostly 1.6 to 3.7 s, with 22% of a core busy | Up to 1 s |
| The same at 12,500 kB/s and 14,000 joins | Up to 6 ms | Mostly 2.5 to over 4 s | Up to 6 ms |
| Simulated: those who give up in `lasting-overload` with `cpu = 0.06`, seeds 1 and 2 | 88% | 15%; 18% | 26%; 28% |
| Simulated: warm p99 in an eighth of `streams` with `cpu = 0.25` | 16.3 s | 9.0 s | 10.6 s |

The simulated figures without a rest are the earlier entry's, and those of the middle column are from before both fixes.
