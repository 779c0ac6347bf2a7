# An order without claims

Figures are **simulated** p99 seconds on seed 1, unless said. `grown` is shrunk three times, with `--set clients.count=30`. Its cold figure rests on 291 clients, so differences under 2 s are noise.

## The problem

A pull got [a head start](a-head-start-needs-a-line.md) by the rate that it stated, and another by its round trip. So a lie passed others by up to 24 s, and a stream, which states nothing, got neither.
A review's trial gained more by lifting the bound on head starts, which made the lie worth more.

## The roofline

A trace of each cache's turns shows the links full from 0.7 s after the top. Deltas fill them until 17 s, and snapshots until 36. Clients come until 10 s, and a slow phone needs 16 s for a snapshot.

- **Cold.** In order of arrival, the last slow phone starts at 36 s and waits 42. In any order that puts deltas first, the first one starts at 17 s and waits 33. That is 1.37 floors. Less would take bytes from the deltas, and without claims every early client must get them, not only the slow tenth.
- **Warm.** The last deltas end 7 s after the last arrival, which is 1.5 floors of 4.6 s. The floor excuses the neediest hundredth, starts at once and uses all of each link. By estimate those are worth 0.7, 0.5 and 0.5 s. Answers with outlines are 3% of the rush's bytes, and statuses and heads 1%.

The 3% of headroom stays. The lab's links don't count Ethernet's preamble, checksum and gap, which are 1.9% of a full datagram, or IPv6's longer header, which is 1.6%. Taking it would gain only in the lab.

## The order

**A snapshot's byte is due when a line of 200 kB/s would need it, had it begun at its arrival.** That depends only on where the byte lies, so it is the same for pulls, streams and `curl`. A client needs the last byte too, so it gains nothing by splitting its request or by what it says.
Fast lines are held to the slow ones' progress while the link is full, and lose nothing when it isn't.

These have the client of the review's trial. Each cell is the median cold wait of those who came in the first and in the last two seconds, by datagram:

| Order | Slow phones | Fast lines | All: median; p99 |
|---|---|---|---|
| By arrival | 32.8, 40.7 | 19.4, 27.0 | 25.3; 44.0 |
| The trial's: claims without a bound, and a slow line's head start for streams | | | 26.4; 36.4 |
| **By offset** | 32.1, 32.8 | 27.0, 28.1 | 28.9; 36.9 |

So it does as well at p99 as unbounded claims, and costs the median 2.5 s. Its slowest were streams. It made no difference whether a client gave each cache a run of blocks, or every twelfth.

**Short lines.** At first every byte gave way, and `default` went from 2.27 to 3.30 cold: equal jobs that share a link all end late. So a reply gives way by no more than its promised wait was over 2 s. That also bounds what a flood of first bytes can do: it can't double a wait.

| Cold | Before | Every byte gives way | But for the last 500 kB | No longer than its promise | That, less 2 s |
|---|---|---|---|---|---|
| `default`, shrunk 4 times | 2.27 | 3.30 | 1.98 | 2.46 | 2.08 |
| `many-relays` | 2.24 | | 2.91 | 2.50 | 2.08 |
| `third-fails-behind`, shrunk 8 times | 13.3 | 12.5 | 12.3 | 12.2 | 12.2 |

**Deltas first.** Snapshots kept a thirty-second of the link in a rush, and now keep nothing, for the same 20 s at most. With the client of that day, `grown` went from 8.83 to 8.19 warm and `third-fails-behind` from 5.76 to 5.38.

## What failed

| Tried | Result |
|---|---|
| Any waiting delta makes a rush, so that one constant goes | Forged questions then starve snapshots for 20 s, which a test caught. A rush is 0.1 s of deltas, more than those can queue |
| Ordering long deltas by offset too, with snapshots' eighth back after 12 s | Warm 8.45 to 8.83, and no gain cold |
| Telling a pull the wait for its next byte, where it now hears 0 | 36.9 against 36.4 with the trial's client, and 48 against 44 with that of 0.5.1 |
| Holding a pull to the rate that it claims | Only reasoned. A client that claims a slow line at twelve caches still gets twelve times that |
| Counting what each pull has been sent, in place of the offset | Only reasoned. A cache sees a twelfth of a client's progress, and many short pulls would pass one long one |

I had guessed that the 6% of idle link could be won at the caches. Half is the headroom, and the rest lies in the first second and around the failures.

## With the new client

With the new scheduler of blocks and the mended pull, as they first landed, `grown` takes 8.7 warm and 47.6 cold, and 53.3 cold if the caches go by arrival. Fast lines take 20 to 31 s, and slow phones on streams 37.
Slow phones that pull take 37 to 44 at the median, where the trial's client took 32 from the same order. That is the client's to mend.

Dropping the head start for far clients costs light loads a little. In the tests' herd under a flood, the cold p99 is 0.85 on three seeds, and 0.80 with it. In `default` it is 1.97, and 2.02 with it.

A delta that is too long for one reply waits in the line of questions, and then again. Giving such deltas a third or a half of the link, in place of an eighth, gained nothing in `third-fails-behind`: 5.06 and 6.21 on two seeds became 5.06 and 6.34, or 5.12 and 6.46.

## Other loads

About twenty loads ran on seed 1, before and after the order, with the old scheduler of blocks. Three were over a tenth slower. With the new scheduler none of those three waits is, and putting the old share of snapshots back changes them by under 2%.

| Load | Before | With the order | And the new client |
|---|---|---|---|
| `second-herd`, cold | 5.6 | 6.8 | 4.5 |
| `all-caches-restart`, cold | 7.8 | 8.7 | 6.8 |
| `far-and-slow`, warm | 11.1 | 12.5 | 11.4 |

[The refund to sealed streams](../bugs/sealed-streams-get-less-than-their-eighth.md) has a cost in `ten-times-by-stream`. Its p99 stays at 13.5, but a client makes 2.5 requests in place of 2.1, and the slowest waits 18 s in place of 15.

## First flights give way too

With the new scheduler, `a_herd_is_served_through_floods` missed its warm limit of 0.3 s. With no cold clients the p99 was 0.254 s on both builds, so they were the cause: their first flights pass the usual deltas, and at the busiest cache those were then turned away.

| A snapshot's first flight is withheld | Warm p99 | Cold p99 |
|---|---|---|
| Never, at 6a12bbb6 | 0.280 | 0.82 |
| Never | 0.308 | 0.94 |
| Once the deltas' line is full | 0.304 | 0.97 |
| **Once it is half full** | 0.264 | 0.99 |

That is the test's seed, simulated. On three others the warm p99 was 0.254 to 0.256 s either way, and the cold one went from 0.82 to 0.89 s to between 0.82 and 0.99 s.
