# What bad links still cost

The aim is a list within 30 s, or 1.15 times what the line needs, and 1.1 times curl's bytes on any link. **On links that pass datagrams whole, nine first downloads in ten now meet the time. Most other targets are missed, and this says by how much and why.** [A later table](../speed/every-miss-and-its-attempt.md) has the attempts since.

Figures are simulated, on the fresh seeds 7, 8 and 9, unless marked. "Before" is 410ea8b9, and "now" is 9b4aef7f, which also has [the new dealing](dealing-blocks.md). The rows on cut flows, IPv6, mirrors and two weeks, and the real sockets, are of 20414740.
Drawn links are the 192 of `links scenarios/herd/bad-links.toml --simulate --draw 52`, without the one of 11 s, as multiples of a plain request by BBR.

| Case | Target | Before | Now | Roofline, and what was tried |
|---|---|---|---|---|
| Cold time, on 153 links that neither cut flows nor drop long datagrams | 1.15 | 40 over; worst 4.4 | 11 over; p90 1.12, worst 2.4 | 1.0. What is left is heavy loss in bursts, a rival that came first, and policers seconds away |
| Cold bytes there | 1.1 | 61 over | 41 over; median 1.03, worst 1.8 | A policer whose burst hides it drops up to a body before any news can come. A first leap of 8 for 32 took policers from 1.22 to 1.13, and cost clean lines 6% of their time |
| Warm time and bytes there | 1.15; 1.1 | 12 and 43 over | 12 and 44 over; medians 0.47 and 0.98 | A client asks a second guard after 330 ms, and can't yet tell a long path from a dead cache. On a long path the delta comes up to 10 times. Nothing was tried, as waiting would slow all who meet a dead guard |
| Long datagrams dropped: cold; warm | 1.15 | 1.7; 2.5 at the median | 1.6; 2.5, worst 11 | 330 ms more than curl, unless every client opens a stream with its question. A delta still takes 0.7 to 1.5 s, as knocks are answered and the reply is asked for again |
| Flows cut at 16 kB: warm p99 | 3 s | 3.2 to 3.4; without datagrams 3.2 to 6.8 (seeds 11 to 13) | 2.8 to 3.2; without 3.0 to 5.1 | 2.3 s, or 2.9 without datagrams, at 300 ms with no loss. Asking five flows at once after a silent pull gained nothing |
| The same, cold | 10 s | 5.0 to 7.5 | **4.6 to 8.5** | Met. On drawn links it is twice the time of a request that is spared the cut, which curl never finishes. Up to 16 flows gained a tenth on fast lines, and overflowed slow ones |
| Only IPv6: warm; cold | 2; 5 s | 1.2 to 1.8; 3.4 to 5.0 | **1.3 to 2.0; 3.2 to 3.6** | Met, but for one run's 2.02 |
| Policed to 128 kbit/s: warm; cold | 5; 30 s | 7.2; 33 (seed 1) | 6.8 to 8.1; 29 to 34 | 4.1; 26. One client alone takes 4.4 s for nearly the longest delta, so the rest is second guards and losses. No race of a stream for short bodies gained at most a second, which was within the noise |
| The same without datagrams | 5; 30 s, and all finish | 16; 3 never finish (seed 1) | 11 to 24; 84 to 103, and all finish | One plain stream takes what the line needs, so it is all our doing. See below |
| Only mirrors: warm; cold | 2; 5 s | 3.7; 4.2 (seed 1) | 3.5 to 3.7; **3.8 to 4.1** | A file must serve each of 24 bases, at 5 kB each, so about 1.9 s. See below |
| Two weeks away | 8 s | 8.4 (seed 7101) | 8.3 (seed 7) | The longest update of 1.45 MB needs 7.6 s with headers, and two round trips 0.6 s. Only [a delta from every list](long-absences.md) is shorter |
| Short wakings' bytes: one source; several | 1.3 | Up to 1.3; 3.0 | **Up to 1.3**; median 1.3, worst 3.2 (one run) | A waking loses what follows its last quarter |
| Wakings of 10 s at 100 kbit/s | A list | None | None | See below |

On real sockets, beside the kernel's CUBIC (`--draw 26 --repeats 3 --seed 4`, one run), cold time has a median of 0.85 and is over 1.15 on 7 of 39 links, where 783fb07f had 0.99 and 11. Six of those seven cut flows or drop long datagrams.
Cold bytes are 1.18 as before, and warm time is 0.61, with 12.6 at worst behind a small MTU.

## Each change by itself

These are on seeds 1 to 3, with about 217 drawn links.

| Change | Gain | Cost |
|---|---|---|
| A pull's excess doubles while the line carries more, in place of three gains and a count of wary samples | Time 0.96 became 0.92 in the geometric mean, and 58 links over 1.15 became 37 | In a rival's queue it grows as BBR does, and no longer as Reno |
| A question asks for [the outline alone](../bugs/discarded-bytes-stalled-every-waking.md) once the start is held, or is just being streamed | No waking stalls. Without datagrams, unread bytes of a 27 kB delta fell from 32% to 2% | Two round trips more after a liar. Its short answers made the old scheduler see a slow line |
| A false alarm lengthens the wait for a cut 4 and then 8 times, not 16, and a silence counts from the line's last bytes | A 16 kB delta on a thin cut line took 27 to 600 s in a quarter of the draws, and now 7 to 9 s in all of 100 | A first download on cut streams takes 5.9 s for 5.1 |
| Until a flow has passed one window, any stop may be a cut | Behind a queue of 50 ms the slowest of 60 took 35 s, and now 12 | More false alarms behind policers |
| Behind a policer, streams that lose their seat are closed | A first download's mean fell from 61 s to 50 | On other thin lines it wasted a sixth more, so there they stay |

A bolder pace had 0.90 and a worst link of 1.7. It wasted 1.31 to 1.38 times the body behind a policer, where a test allows 1.25.

## Streams behind a policer

Every second stream makes the others lose packets and back off, and the client can't see TCP's losses. With one stream, no trials of other sources and no suspicion of cuts, the mean was 33 s for a plain request's 31, against 50 to 61.
But then no list comes where flows are cut, and one trickling liar holds the client for good. Putting trials off for 12 s gave 44 s, and would give such a liar those 12 s.
The three cases look alike for the first seconds. Telling them apart needs the kernel's count of packets out of order, which no proxy or browser gives.

## A shorter file at mirrors

A map's deltas for lags of 25 to 48 are 240 kB, so those clients get the snapshot. Nobody in that bucket holds one of the last 24 lists, so one delta can span them.
[That patch](bad-links-mirror-jump.patch) made the file 165 kB, and the warm p99 2.1 s in place of 3.7 on seed 1.

It wasn't kept. The simulation doesn't charge for rebuilding lists, and up to 24 passes over a map of 50,000 would take back most of the gain, by [the earlier timings](mirrors.md#the-files).
And a client that keeps its floor into the next period asks for a longer reach, whose file would then skip its base. Whether it goes on to the snapshot would tell even an honest mirror the period held.

## Wakings of under a quarter

A waking of 10 s at 100 kbit/s brings about 105 kB of a list of 473 kB, so a client needs at least five states of progress. A server can put it in any of them, and later count the bytes until it finishes. Quarters have four.

Fetching the present quarter in a fresh random order each time, and keeping what comes, would show nothing new in any one waking. But a server that sees two later wakings can test for one block at a time, and so find hundreds of marks. That was only reasoned, and privacy binds.
