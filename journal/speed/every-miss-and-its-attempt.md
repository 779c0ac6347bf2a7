# Every miss of the download, and its attempt

Most targets of speed for herds and bad links are missed. This is each miss, with its floor, what was tried for it, and what stands in the way.
Figures are p99 seconds. "Real" ones are from [the closing comparison](sockets-and-the-simulator.md#the-closing-comparison) on sockets, and the rest are **simulated**. An attempt without a link is in [the trials' patch](every-miss-trials.patch), and ran on one or two seeds, as before and after.

## The misses

| Case; target | Now | Floor | Attempt | What stands in the way |
|---|---|---|---|---|
| `grown`, warm; 1.35 floors | 1.7 to 2.8 floors, real | [1.5 for an order that drops nobody](an-order-without-claims.md#the-roofline) | [Deltas first](an-order-without-claims.md#the-order): 8.8 to 8.2. Kept | The links are full, and dead guards cost up to 2 s |
| `grown`, cold; 1.2 floors | 1.6 to 1.9 floors, real | 1.37 while deltas go first | [Caches send by offset](an-order-without-claims.md#the-order): 44 to 37. Kept | Deltas fill the links for 17 s, and a slow phone then needs 16 |
| Its cold requests; 20 | 26 to 35, real | About 15: a place in 11 lines, and 4 questions | Five hinted caches for eight: 32 to 26, and no slower | Hostile caches then cost up to 17% more, in three periods of four |
| `third-fails-behind`, warm; 1.7 floors | 2.6 to 2.9 floors, real | 1.7 to 2.6 s | Three patiences for five at a silent guard: 5.25 and 5.63 to 5.25 and 5.38. [Four other orders](../design/a-question-is-a-place-in-a-line.md#what-failed) | The lines are level. That attempt takes `silent` from 2.1 to 1.5, but shows clients that are 1.3 to 2 s away to all their guards |
| The same, cold; 1.3 floors | 1.6 floors, real | 5.7 to 7.2 s | [Dealing blocks](../design/dealing-blocks.md#what-each-step-gained): 13.3 to 10.2. Kept | The same links, after the deltas |
| `late-list`; 1.7 | 2.8 to 2.9, real | 1.3 to 1.4 | [Four watches](../design/a-question-is-a-place-in-a-line.md#what-each-change-gained): 2.5 to 2.0. Kept | A call and its join take 0.4 s, and the links the rest |
| `default`, cold; 1.5 | 1.8 to 2.3, real | 0.76 | Twice as much on trust: no change. Without the first three rules below: 2.21 and 2.37 to 1.94 and 2.40. Kept | The links are full, so moving the last blocks sooner [wastes more than it saves](../design/dealing-blocks.md#what-each-step-gained) |
| `a-country-returns`; 2 and 10 | 2.5 and 12.2 to 12.8, real (below) | 1.6 and 7.2 | A connection beside the first question: warm 2.46 and 2.59 to 2.59 twice, cold 12.7 and 12.3 to 12.0 and 12.2, with 70% more connections | The slowest are on every kind of line, and wait in the caches' lines. Clients without datagrams aren't the p99, as I had guessed |
| `most-caches-hostile`; 2 and 4 | 1.8 to 2.9 and 4.2 to 10.5, real | 0.65 and 3.3 | Joining any much shorter line that is on offer: cold 4.8 and 8.3 to 5.0 and 8.8 | In the slow starts that I traced, the hinted caches lied, and the two live fallbacks had lines of 2 s. More caches would pass the bound of 12 |
| Hostile mixes; 5 and 10 | Up to 16 and 28 | 0.4 to 0.9 warm and 0.8 to 9.7 cold, in the four that ran again | [Claims](../design/rations-seats-and-claims.md#what-it-gained). Then the changes here: mix 12 from 7.7 and 10.2 to 7.4 and 9.7, mix 17 from 5.7 and 20.5 to 5.1 and 18.4, and **mix 19 cold from 5.2 to 5.9** | Four silent guards cost 10 s, for privacy's sake. Some mixes lack room |
| The crate's lines; 5,600 | About 10,000 | Choosing whom to ask and the carriers alone are 4,900 | Deleting the rules below, which saved 20 | Each other rule has a test or a load that needs it |
| Drawn links, cold; 1.15 times a plain request's time and 1.1 its bytes | 11 and 41 of 153 over | 1.0 | [A new pace](../design/what-bad-links-still-cost.md#each-change-by-itself): 58 links over became 37. Kept | Loss in bursts, rivals that came first, and policers whose burst hides them |
| Warm bytes on long paths; 1.1 | 2.9 times | 1.0 | Later guards get only a knock until one has answered: **1.26 times**, in the same time | Whoever meets a dead guard pays a round trip: `silent` went from 2.14 to 2.27, and four tests of such waits and of exposure failed |
| Long datagrams dropped; 1.15 | 1.6 times cold, 2.2 warm | 330 ms more than a plain request | A stream one patience sooner once a server has been heard: 1.55 and 1.9 | In `lasting-overload` it opens nine times the connections, and sends the authorities four times the bytes |
| Flows cut at 16 kB, warm; 3 | 3.3 to 6.3, real | 2.3, or 2.9 without datagrams | [Five flows at once after a silent pull](../design/what-bad-links-still-cost.md): nothing | A cut can't be told from a loss before a silence has passed |
| `throttled-phones`; 5 and 30 | 7.3 to 7.6 and 35 to 36, real | 4.1 and 25.5 | [No race for short bodies](../design/what-bad-links-still-cost.md): within the noise. [Streams that starve](../bugs/starved-streams-showed-a-client-to-every-witness.md): nothing on sockets | Second guards and losses. Without datagrams, a client with one stream is near the floor, and one liar holds it |
| Only mirrors, warm; 2 | 3.5 to 3.7 | 1.9 | [A shorter file](../design/what-bad-links-still-cost.md#a-shorter-file-at-mirrors): 2.1 | It would tell a mirror the period held |
| Two weeks away; 8 | 8.3 | 8.2 | [Two deltas in one body](../design/long-absences.md): 17 to 8.3. Kept | The padding that hides the lag |
| Short wakings' bytes with several sources; 1.3 | Median 1.27, p90 1.5, worst 5.4, on 40 draws | What follows a waking's last quarter is lost | [A begun block is finished](../bugs/a-begun-block-was-taken-back.md): worst 5.9 to 1.5 on plain streams. Kept | As the next |
| Wakings under a quarter; a list | None | Five states of progress | [Finer steps](../design/no-waking-is-wasted.md#how-much-is-kept), which work | A server could mark the client |

The two attempts that gained most, the knock and the five hints, each trade one group's wait for another's bytes or requests. I kept the wait.

## Rules that gained nothing

Eight rules had no test that needed them. Each was switched off in 2,200 mixes of the search over lies, and on 130 to 260 drawn links where it could apply.
The first four were also switched off in `default`, `third-fails-behind`, `grown` and `most-caches-hostile`, though the fourth not in `default`.

| Rule | Without it | |
|---|---|---|
| A usual wait for a source that hasn't told its own | `default` on simple paths, cold: 2.43 to 2.00 | Deleted |
| The slip in choosing a taker | Nothing | Deleted |
| Three patiences more before a block moves on a full link | Nothing | Deleted |
| Free seats beside a trickle | Nothing | Deleted |
| The margin for a range that a stream has written | 1.4% more bytes on streams | Kept |
| One new place at a time on a full link | 2% more requests | Kept |
| The doubt about a first packet | Four mixes on long paths take over half as long again | Kept |
| The pause in opinions near the end | 1.6% more requests, to servers that needn't see the client | Kept |

On real sockets, 32 drawn links without datagrams took 1.08 times a plain request at d1949b8f, and 1.05 with these four gone and starved streams mended. Bytes were 1.26 and 1.25. Each is one run.

## Two finds that were traced

**`a-country-returns` seemed a quarter slower warm,** in the one run on sockets that counted, beside three other loads. Alone on eight cores with `--shrink 4`, 9322ac4d took 2.53 and 2.50 s on two fresh seeds, and the simulation of that size takes 2.5 and 2.6.
So I put the 3.1 s down to the shared cores. The old build didn't run again.

**Honest caches behind an overloaded proxy once sent 2.2 MB for a list of 465 kB.** A simulated proxy with a deep buffer shows the kind, at 1.5 times the bytes after one stall, and 1.7 times and twice the time when it slows to 20 kB/s.
While the link is fast, the client asks eight streams for 43 kB each, and those bytes then sit in the proxy. It closes the streams that seem late. Their bytes still cross unseen, so the link looks idle, the next sources look late too, and the blocks are asked for again.
Forgetting the rate of the fast start gained nothing. Reading withdrawn streams to their end should, as it did for pulls, but behind a policer they must be closed. It remains.
