# Rations, seats and claims

Figures are **simulated** p99 seconds at the sizes of `bench/compare.py`, unless said. "Before" is 410ea8b9, and "0.5" is 6a12bbb6, which has the download of 0.5.1.

## The problem

[Dealing blocks](dealing-blocks.md) left three mechanisms that each chose one source for a thin link, two ways to give blocks out, and four rules for rival updates. They disagreed.
One kept a trickling guard for 18 s, another stayed on for good and gave blocks to refusers, and false updates shared a slow link with the true one for minutes.

## The design

| Rule | What it replaced |
|---|---|
| **A ration.** A source holds the lowest blocks that it should soon send, and earns more by sending them | Equal shares for pulls, and rations for streams and slow links |
| **Seats.** A thin link has one, and streams a few. The others are tried with one block at a time. The link is full until several senders bring 1.6 times what one did | Sending in order for 18 s, narrowing to a main source, and the limit on streams |
| **A claim.** The shortest update goes first. Once it is coming, later ones yield for as long as the link stays half as busy | Setting aside, doubling tries, a lone source for stale updates, and keeping rivals out of a resumed one |

Reading and tracing found four faults beside those.

- **On a real clock, promises never moved a block.** News of a line was told by comparing its instant with the deal's, and those are equal only in virtual time. So every simulated figure of the last scheduler was of a rule that didn't run. A test now lets the clock run.
- **Withdrawn pieces were dropped unseen.** They filled the link, so sources looked late and slow, and the bytes came again. The puller now takes them.
- **All pulls shared one first window** where a busy cache withholds its first flight. A snapshot of 122 kB then took a second after its turn had come. Three windows took the tests' flooded herd from 2.37, 2.85 and 2.62 to 2.08, 2.37 and 1.81, on seeds 1 to 3. Eight gained no more.
- **Only knocks found a restarted guard.** With a fifth of 20,000 clients without UDP, and all caches down for 2 s, connecting again took the warm p99 from 6.1 to 3.1, and the authorities' share from 2.3% to 0.8%.

## What it gained

The three rules came together, so their gains aren't known apart. These are seed 1, during the work.

| | Before | After |
|---|---|---|
| `most-caches-hostile`, cold | 6.4 | 4.4 to 5.6 |
| `far-and-slow`, cold | 50 | 35 to 39 |
| `third-fails-behind`, cold | 13.6 | 11.3 to 12.4 |
| `policed`, cold | 19.5 | **20.2 to 20.5** |
| 65 bad links, cold, in times a plain request: with datagrams; without | 1.00; 1.26 | 0.94; 1.17 |
| [The search](dealing-blocks-search.patch), of 4,500: over a minute; over twice as slow as 0.5; over twice as quick | 50; 51; 98 | 34; 41; 116 |
| Guards that trickle: its seed 2474; the test of four at 3 kB/s | 37; 43 by reckoning | 24; under 12 |

The ranges are of builds that differ in small ways, and so show the noise: a cold p99 rests on a few clients. The links' figure includes a new pace for pulls, which came in the same hour.

## What failed

| Tried | Result |
|---|---|
| Stopping a later update when its quickest source is no more than twice an earlier one's | A liar with larger packets gets a larger share, and was never stopped |
| Stopping it for a trial, and starting it again | Each update judged the link by its own part. Restarts flooded the queue, and three seeds took over 400 s |
| Choosing a thin link's source by its recent bytes | Equal sources took turns, and each turn withdrew blocks on their way: 2.0 times a plain request, from 1.1 |
| Closing late streams at once behind a policer | Nothing finished |
| Opening every stream when one source looks quick | After a retransmission TCP gives a block in one burst. Sixteen streams then starved each other |
| Doubling the time between trials of the client's own sources | Tricklers on streams kept an honest fallback waiting for 120 s |
| **Taking slow sources for failing ones** | On a real link of 120 kbit/s with a queue of 50 ms, one pull is paced far below the link, so several do bring more. 11 of 12 cold clients showed themselves to over 12 servers, and no simulation showed it. Such a link now counts as full, and none of 20 did |
| Keeping a place that has only been offered | A flooded herd's cold p99 went from 0.94 to 1.24 |
| Judging a rate sooner, or no margin for bytes on their way | Bytes came twice when a link fell |

## The targets

These are the fresh seeds 41, 42 and 43, just before two last changes to streams. No row was confirmed on real sockets here. [A later table](../speed/every-miss-and-its-attempt.md) has the attempts since.

| | Now | Target | Its limit, and what was tried |
|---|---|---|---|
| `grown`, warm, in floors | 1.58, 2.20, 1.65 | 1.35 | [1.5 for any order that drops nobody](../speed/an-order-without-claims.md#the-roofline). The links are full, and repeats are 2 to 4% |
| Cold, in floors | 1.51, 1.68, 1.46 | 1.2 | 1.37 while deltas go first. Lowest blocks first, which suits the caches' order, gained nothing beyond noise |
| A cold client's requests | 32, 29, 30 | 20 | A place in each of 11 lines takes 11 pulls and about 4 questions, and each line that runs dry is asked again. Rations saved about 3 on seed 1 |
| Servers that see it | 11.2, 11.4, 11.7 | 12 | Met |
| The authorities' share | 0.11%, 0.03%, 0.21% | 0.5% | Met |
| `far-and-slow`, cold | 36, 34, 35 | 40 | Met |
| `third-fails-behind`, warm, in floors | 2.3, 2.5, 2.0 | 1.7 | [Dead guards cost up to 2 s for privacy's sake, and the lines are level](a-question-is-a-place-in-a-line.md#the-misses-and-their-limits). The floor knows of neither |
| Cold, in floors | 1.60, 1.52, 1.47 | 1.3 | The same links, after the deltas. Repeats are 4% of the bytes |
| `late-list` | 2.0, 2.0, 2.0 | 1.7 | A floor of 1.3, and up to 0.4 for a call and its join. Nothing new was tried |
| `default`, cold | 1.8, 1.8, 2.3 | 1.5 | Three round trips take 0.76, and the links are full. A smaller margin for moves only adds waste |
| `a-country-returns` | 2.4, 2.4, 2.4; 13.1, 12.0, 12.3 | 2; 10 | Floors of 1.6 and 7.2. A slow phone needs 6 s for the bytes. Nothing was tried for this load itself |
| `most-caches-hostile`, warm; cold | 2.0, 2.5, 2.5; 5.1, 5.9, 9.0 | 2; 4 | The cold floor is 3.3, which leaves 0.7 s to find that two thirds of the sources lie. The third seed wasn't traced |
| Mixes 1 to 36 | Up to 16; 28 | 5; 10 | These include mixes whose honest caches lack room. In eight, a wait is over a tenth longer than in 0.5. Mix 12 takes 7.2 and 9.3 |
| The crate's lines, without its tests | 9,812, from 9,798 | 5,600 | See below |

## What remains

- **The code is no shorter.** The new rules took 100 lines fewer, and the fixes and the carriers took those back. Choosing whom to ask, with its rules of privacy, is about 1,900 lines, and the carriers another 3,000.
- Eight rules could each be switched off with no failure among the machine's tests. [Four gained nothing on the loads either, and are gone](../speed/every-miss-and-its-attempt.md#rules-that-gained-nothing).
- Four witnesses that agree end the search while an update should take under 45 s. So four liars can cost that long, or the minute that they promise. That is the bound on who sees the client.
- Guards that promise a long line cost 1.5 s each, [for the same reason](a-question-is-a-place-in-a-line.md#what-failed). 0.5 left them at once.
- Sources that are all slow from the first moment are never seen alone, and so pass for a full link.
- Warm waits in mixes 17, 19 and 32 are a quarter to three fifths longer than in 0.5, as they were before. Their cause wasn't traced.
- A simulated flood of 1,000 connections doesn't follow from its seed, though one of four connections does. The cause wasn't found.
- Without UDP, one honest fallback among tricklers of 1.5 kB/s took 7 to 15 s on real processes, from 1.5, and authorities were asked. Where every cache trickles at 5 kB/s, [they no longer are](../bugs/starved-streams-showed-a-client-to-every-witness.md#when-every-cache-trickles).
