# Dealing blocks

[Rations, seats and claims](rations-seats-and-claims.md) has since replaced the rules for thin links and rival updates, and has the newer table of targets.

## The problem

[The last scheduler](one-scheduler-of-blocks.md) forecast each request, and asked a second source when that would beat it. It had separate rules for pulls and streams.
In `grown` a cold client made 65 requests and was seen by 18 servers, since each broken promise sent it to another witness. [A true floor](../speed/a-true-floor.md) has its waits.

## The design

Each block is asked for in one place, every permitted line has some, and a source that runs dry takes from the others.

- A source's first block is its *place* in that cache's line. Only a source that has just sent a checked block may take a place.
- A promise moves spare blocks only at the moment when it is made. So when every source is late, nothing moves.
- A block that has begun is raced, and never thrown away for a guess.
- Streams and slow links get few blocks at a time, lowest first, from few sources.

## What each step gained

All figures are simulated cold p99s in seconds, on seed 1 and at the sizes of `bench/compare.py`. The caches, the pull and the questions changed in the same hours, so only figures within a row compare.

| Step | Load | Before | After |
|---|---|---|---|
| The rule as first written | `third-fails-behind` | 13.3 | 10.2 |
| The same | `default` | 2.27 | **2.50** |
| A margin before taking from a short line: 0.2, 0.4 and 1 s | `default` | 2.18, 2.02 | 1.82 |
| Streams get a twelfth at a time, and not an equal share | `streams`; the old one had 4.4 | 5.3 | 3.3 |
| No lone sender on streams, and a bound on their number | `far-and-slow`; the old one had 40 | 53 | 44 |
| No move while every source is late | A far link that falls to 45 kB/s, in times a plain request | 2.3 | 1.45 |
| Broken promises are excused for 30 s | `grown`: servers; the authorities' share | 12.1; 0.8% | 11.1; 0.14% |

**A move costs more than it seems to.** In `default` the links are full, so each 1% of waste adds 50 ms for everyone. A cache that begins just as its blocks are withdrawn sends them for nothing.
The first version wasted a tenth of all bytes so. The lab counts those as control, since the client never sees them.

## What failed

| Tried | Result |
|---|---|
| Rates from one burst | Blocks circled among equal sources, and a slow client never finished. A rate now counts only once it has stopped growing as a new flow's does |
| Moving blocks whenever another promise looked better | In `grown`, 33 requests in place of 27, and no gain |
| No place in the other guards' lines | The same warm p99 in `grown`, 9.2 against 9.1 s, with 7 requests in place of 9. It wasn't kept, as a false promise could then cost a client its true place |
| Opening a new stream for each late one | Behind a policer, 15 flows starved each other, and nothing finished |
| [Rations alone on a slow link](dealing-blocks-without-a-main-source.patch), with no lone sender | It is shorter, but `policed` took 25.3 s in place of 20.7 |
| Taking the client's link for full whenever the flow is steady | Liars that drip held a client for minutes. The link has room if several sources bring 1.6 times what one does |

## What a search over lies found

A model wrote a search over pairs of lies, round trips and links in the tests' simulator, and ran 4,500 seeds on the old scheduler and the new.

- The meter counted flights from its faded time, which never exceeds 3 s. On a far path a steady drip was so in slow start for ever.
- Two updates ousted each other before any block was whole. Each try now lasts twice as long as the last.
- A stale reserve with seven sources crowded out the wanted update, and a trickle of a short lie ousted a long true update.
- Liars took turns to promise, and each new promise renewed the client's belief.

Afterwards 5 seeds got no list, as with the old scheduler. On 72 the old one took over twice as long and 5 s more, and on 35 the new one did. The worst are false updates that fill a link of 100 to 320 kbit/s: 337 s in place of 60.

## What it didn't buy

The code is no shorter: 2,460 lines in place of 2,520. The rule itself has 270. The rest tells a slow link from slow sources, and chooses among rival updates, and those problems stayed as they were.

Warm waits in `grown` stayed at 8.7 to 9.6 s in every variant. All links are full while deltas wait, and repeats are 2% of the bytes, so no scheduler in the client can save much more than that.
`default` can't reach 1.5 s that way either: its links are full too, and three round trips take 0.76 s of it.

## The search, repeated after the last fixes

[The search](dealing-blocks-search.patch) ran again on the same 4,500 seeds, beside 6a12bbb6. Five stay unfinished on each build. In time, 51 mixes are over twice as bad and 98 over twice as good. In bytes those counts are 40 and 20, and in witnesses 91 and 116.
The two builds' simulated links differ, so small gaps mean little.

An earlier build showed a warm client on a slow line to four witnesses with no fault at all (seeds 72 and 148). No mix without faults does so now, but the cause was never traced.
The worst gaps are guards that trickle true bytes at 3 kB/s (seeds 2474, 1237 and 1631: 37 to 44 s, against 3 to 6), and guards that defer (1048: 10.6 s against 0.1).
