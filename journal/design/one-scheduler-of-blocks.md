# One scheduler of checked blocks

## The problem

Release 0.2's download answered each fault with a rule, and had 58 constants. Its unit was a range of 168 KiB, checked only when
whole. So a second request started from the first byte, and was too costly to make freely on a slow link, and too eagerly made on a policed
one: half of those clients had no list after 80 s. A cold start took six or seven round trips, and one that was stopped began again.

## The design

Every request has an expected finish: the server's promise while it keeps it, its measured rate once it is late, and never if it is
silent while the link has room. Another is made when a permitted source would beat that by a margin. The same comparison moves blocks
between queues, takes up a rival update, and asks another source what it has (06de9f5).

One budget pays for those requests. It grows with the square root of the time waited, which gives about the pauses of 0.2's five tables.

## Ways to fetch a snapshot

All figures are from `lanternway-lab simulate`, seed 1, with a snapshot of 479 kB, and the herds with `--shrink 2`. They are cold p99s in seconds.
The rows were measured as the work went on, so compare within a column only roughly.

| | Default herd | Streams only | 100 kB/s, streams | Far, slow and lossy |
|---|---|---|---|---|
| 0.2's three ranges | 2.53 | 2.85 | 6.53 | 26.1 |
| Three ranges, new scheduler | | 3.04 | 10.6 * | 37.4 * |
| Twelve ranges at once | | 2.78 | | |
| Eight ranges at once | | 2.78 | 9.6 * | 42.0 * |
| Twelve ranges, three until the link is measured or a queue is told (kept) | | 2.91 | 9.7 *, then 6.6 | 33.8 *, then 28 to 34 |
| Pulled by datagram (kept) | 1.68 | | | |

\* Before the patience allowed for the link's queue (2a34309).

Pulls win wherever they pass, so they are the default. On streams, more ranges at once gain 0.1 s in the herd, but they send what no
measurement supports, and they did worst on far and policed lines (51 s against 40 s on the latter). The variants are two constants in `schedule.rs`.

## What went wrong on the way

- **A slow link's queue looked like silence.** At 100 kB/s a reply waits 0.6 s behind the others, and at 16 kB/s four seconds. The client
  hedged, which lengthened the queue, and asked a dozen witnesses. I first added three rules for it: count the bytes still on their
  way to closed sockets, keep late requests open, and hold questions back. One principle did better: add to every patience the time
  that the link needs for the last 64 kB. A trickle fills no queue, so it can't stretch that.
- **Second tries starved new sources.** With one budget, a liar that failed again and again used all of it, and the honest witness
  was never asked: 600 s in a test of random lies. A second try at a source that has failed must now leave enough to ask a witness.
- **Silence was charged to the budget too.** Twelve blocked fallbacks then cost 26 s. Silence costs its own time, so it is free.
- **A busy cache looked like a slow link.** Under overload the client gathered its blocks at one cache, at the back of the queue. It also took
  a pull's later estimates, which tell what is left of its own wait, for the cache's queue, and left its place when a promise slipped. With a
  third of the caches failing, the cold p99 was 14.7 s. It is 7.0 s without those three, where 0.2 has 8.3 s (`--shrink 4 --seed 7301`, ea09062).
- **A question's padding was sized for a calm hour.** A delta of 5 kB then needed a pull, whose wait sent the client to all its guards.
  In a rush that made 6.7 requests and 3.4 s, against 2.6 and 1.8 s with a second datagram.
- **One congested cache slowed all the others.** Its losses marked the whole line as policed, so every cache was then asked for one datagram a round
  trip. It now takes two (3d5bd76). Trying another source whenever 2 s were left, in place of 6, also cured that load (3.1 s against 8.8 s), but took clients
  at 100 kB/s from 5.6 to 8.7 s, so it was dropped.
- **Spreading blocks over caches leaves no prefix.** A slow link is now served by one cache, in order.

## What a client remembers

A guard could set the stored round trip and read it back, and count visits by the datagram in every eighth. Both are gone. The price is
that a client over 330 ms away asks a second guard each time. One bit remains, that datagrams are dropped, and it takes two servers to set it.
The order of the guards remains too: a guard can only make itself be asked later, and no request shows the order.

A prefix is used only under the very outline that it came with, and is kept only if two sources gave that outline, or nobody else answered.

## On a fresh seed

`lanternway-lab simulate scenarios/herd/NAME.toml --seed 4242 --shrink K` at 3d5bd76, beside 0.2's machine against this release's first server scheduler.
The delta has 2.9 kB, or 5.6 kB in the rush, and the snapshot 481 kB. The figures are warm and cold p99s in seconds.

| Load | K | 0.2's machine | This one |
|---|---|---|---|
| `default` | 2 | 0.50, 2.94 | 0.49, 2.08 |
| `bad-busiest` | 2 | 0.66, 6.59 | 0.63, 3.65 |
| `streams` | 2 | 0.74, 3.23 | 0.75, 3.30 |
| `rush` | 4 | 1.23, 5.12 | **2.72**, 4.67 |
| `overload` | 8 | 8.83, 23.8; goodput 84% | 8.96, 20.0; **goodput 75%** |

The two in bold are worse, and their cause isn't known. Giving unproved datagrams the server's whole link changed neither.

## Switching rules off

Of 26 rules switched off one at a time, the scheduler's tests caught 14. Two more have a simulated load that is worse without them: the queue's time, and
gathering blocks on a policed line (a median of 20 s against 16 s). Each of the other ten answered a fault seen in a trace, but nothing now shows that it is
needed by itself: earning budget by a block, renewing a promise, a new link's early bytes, following later hints, doubled patience while nothing is heard,
a holder's remembered rate, doubting hints of one kind, keeping a late request on a full link, sparing an offer with a new request, and the floor on an overdue finish.

## What it didn't buy

The machine has 26 constants in place of 58, but 3,850 lines in place of 3,165, since it now has two carriers, blocks and resuming. A policed line's p99 is 24 s
where its median is 16 s: after the first burst is dropped, a pull's rate can stay at a third of the line for several seconds.
