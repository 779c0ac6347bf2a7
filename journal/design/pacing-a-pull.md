# Pacing a pull

**One controller sets the speed of all a download's pulls from what its line carries, as BBR does.** [Pulls or streams](pulls-or-streams.md) says why the pull was kept at all.

## The problem

Each link judged the line by its own losses and by its first round trip. That was tuned on links that never change. On others curl was up to five times as quick, so the lab got
[bad links](../../lab/herd.md#bad-links) first. On the release's code its simulation and the kernel's TCP gave nearly the same ratios, except beside a rival download. There the model of BBR took four times as long, until it learnt to forget its least round trip.

Unless marked, figures are **simulated** first downloads of 0.5 MB, as multiples of a plain request by BBR. They are of `links scenarios/herd/bad-links.toml --simulate --draw 91`, without the links that cut flows,
drop long datagrams or take 11 s, which test the fall-back. That leaves about 80. Differences under 0.02 in a mean are noise, and the worst link's figure varies by half.

## The options, on seed 1

| Design | Scheduler | Time: geometric mean, p90 | Bytes |
|---|---|---|---|
| The release | Old | 1.05, 1.75 | 1.12, 1.42 |
| [A controller for each link](pulls/one-controller-a-link.patch), after YeAH and Relentless TCP | Old | 1.00, 1.50 | 1.17, 1.57 |
| The same | Old, asking for no block twice | 1.03, 1.75 | 1.07, 1.30 |
| One controller for the line | Old, asking for no block twice | 0.89, 1.17 | 1.09, 1.31 |
| The same, without asking ahead for a queue | The same | 0.99, and one link never ends | 1.08, 1.32 |
| The same, with a first leap of 4 in place of 32 | The same | 0.92, 1.17 | 1.05, 1.17 |
| One controller, as first landed | New | 0.91, 1.44 | 1.08, 1.20 |

I expected a controller for each link to win, since it keeps servers apart by construction. But on a slow line a link has a piece or two a round trip to judge by. After one burst of losses it fell to 1 kB/s and took many seconds to return.
With one controller, a link is instead spared a cut if another has lost eight times its share. The patch applies to 07f8bdd3, and still has its switches.

The short leap wastes less on a policer whose burst hides it, and costs every fast line a round trip. The long one stayed.

## Each change by itself

| Change | Gain | Cost |
|---|---|---|
| A sender makes up a pause of 100 ms. Old clients gain too | Caches that run 10 ms in each 100, on real sockets: 2.8 s became 1.1, and curl takes 0.8 | `default` and `slow-cold` within 2% |
| Late pieces are taken, cuts undone, and gaps waited for longer | With the new controller, a quarter of packets 40 ms late: 4.4 times curl became 0.93 | A real loss is repaired later on such a line |
| The queue is the mean delay, not the least | Waste on lines of 16 kB/s in `net/tests/pulling.rs`: 1.18 to 1.22 became 1.10 to 1.13 | A server's own waits look like a queue |
| The asking is paced, servers are told a fifth more, and one that holds back has no share | `grown` cold p99 47.6 s became 39.9, and mix 5 at 200 kB/s 10.4 became 6.4, on a nearly final build | A timer for each link |

The last mended a fault of my own. The client works out when each piece should leave, and takes any more delay for a queue. A cache that had paused stayed behind by that much for good, so the client grew as slowly as TCP and cut at each loss.

## What failed

- Taking the least round trip from when a piece should have left. A server sends early after a rise in the rate, so the round trip shrank and a policer seemed to have a queue.
- Counting every silent link as no sender. On a policer those still send, and waste rose from 1.23 to 1.42.
- Gains that rise slowly after a cut, twice the step in a queue, and probing in a rival's queue were each within the noise.
- Asking for a whole round trip at a time, or three quarters, each broke a limit on waste. The cold p99 with an `expanding` cache is the third worst of 201 clients, and went from 1.34 to 1.52 s among such variants, against a limit of 1.4. That it passes now is partly luck.

## Where it ended

The gains were later replaced by one rule, and [the newer figures](what-bad-links-still-cost.md) are better.

On fresh seeds, the release against 783fb07f, which also has the new scheduler and questions:

| Seed | Time: mean, p90, worst | Links over 1.15 | Bytes: mean, p90 | Links over 1.1 |
|---|---|---|---|---|
| 4 | 1.13, 2.45, 4.2 became 0.93, 1.32, 2.2 | 28 became 16, of 76 | 1.16, 1.50 became 1.11, 1.51 | 40 became 29 |
| 5 | 1.11, 1.71, 5.8 became 1.00, 1.43, 3.3 | 28 became 30, of 81 | 1.15, 1.45 became 1.13, 1.42 | 38 became 37 |
| 6 | 1.09, 1.69, 5.7 became 0.96, 1.38, 4.9 | 28 became 16, of 83 | 1.11, 1.36 became 1.09, 1.42 | 37 became 20 |

| On real sockets, beside curl with CUBIC | The release | Now | curl |
|---|---|---|---|
| Another download fills a buffer of 2 s | 32 s | 5.5 s | 6.3 s |
| A quarter of the packets are 40 ms late | 1.7 to 7 s | 0.8 s | 1.0 s |
| Caches run 10 ms in each 100 | 2.8 s | 1.1 s | 0.8 s |

**The target of 1.15 times curl's time and 1.1 times its bytes on any link is missed.** What is left:

- A policer whose burst passes the first flights drops up to a whole body. No feedback can come within that flight.
- When a line slows with a deep buffer, the scheduler takes blocks back that are already on the line, and they come twice.
- A rival that was there first keeps more from a pull than from BBR, as the pull yields in a queue.
- A round trip of 11 s now gives a list, in 92 s where curl with CUBIC takes 78, but for over four times the bytes.
- A link that cuts flows or drops long datagrams costs up to three times curl's time on an open one.

The pull was to get no longer, and grew from 1,374 lines to 1,638.
