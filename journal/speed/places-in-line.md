# Places in line: why the new download was slower, and what mended it

The scheduler of blocks was slower than 0.2's under several loads, and nobody knew why. The guess in
[the new download on real sockets](the-new-download-on-real-sockets.md) was that the budget grows when the links can least afford it. That was
wrong. I printed every action and event of the slowest simulated clients, and read what they were waiting for. The budget appeared in none of the traces.

Unless said otherwise, figures are p99s in seconds from `lanternway-lab simulate scenarios/herd/NAME.toml --seed 41870 --shrink 2`.
The server and the lab changed during the work, so only figures in one sentence or one row are paired.

## What the slowest clients waited for

| Load | They waited for | Mended by |
|---|---|---|
| `third-fails`, cold | The authorities. Dead fallbacks had used up the twelve servers that may see a client, so no hint was followed. And the lab's authorities said that they had no queue, as each was told that it had the whole of a shared link | Eight hints are always followed. An authority is asked for blocks last. The lab was mended |
| `third-fails`, warm | One silent guard after another, 0.66 s each | After two silent servers, two are asked at a time |
| `bad-busiest` | The back of a new queue. A liar that promised no wait got every block, and the client gave up its other places | Places are kept, as below |
| `bad-busiest`, with a stale fallback | A stale snapshot, and then a delta. One stale and one busy fallback had ended a poll of two witnesses | A client with no list asks all witnesses first: 4.9 became 2.3 (seed 77001) |
| `five-signatures`, warm | A false snapshot from a guard, where any other guard had a delta | The other guards are asked at once: 2.27 became 0.56 in the lab's small herd |
| `second-herd` | A promise that had slipped by 2 s, while a cache that had just served them stood idle | Blocks move to a cache whose queue the client has come through |
| `overload` | Nothing that a client can help. The "peak" was the authorities' unshrunk links, which clients piled onto | Long queues send nobody to the authorities |
| `streams` | A round trip for three ranges to tell that there were queues | The outline's source is asked for a range while the others connect |
| `far-and-slow` | A round trip was believed only up to 0.66 s, so every request was late. Pulls took random loss for congestion | Up to 1.65 s is believed. The pulls' pace was mended separately |
| `stopped` | Blocks fetched out of order, so that there was no prefix; first datagrams sent twice; and a one-kilobyte last block that "overtook" a slow link, after which all was asked for twice | Pulls go in order, and a short block proves no rate |
| `overstated` | One cache. First answers came at different times, which looked like a slow link, so the nearest got everything | Two packets back to back show a fast link. Real caches are at different distances, so this matters beyond that load |

## The design

A server keeps a pull's place in line when the pull grows, and for a second after it has been served. The old machine didn't know this, and priced
more blocks from a cache as a new wait. Now each hinted cache is asked for one block of its own. That is the survey, and it is also a place in line.
The best three keep their places until their blocks have come from somewhere. A cache's first 3,584 bytes are kept for whoever finishes that block, so moving it wastes nothing.

**In a full herd, every wasted byte is everyone's wait, and the client can't see the waste.** Pieces that cross with their withdrawal are dropped before they
are counted. Only the bytes that the links sent showed it. Most of what I tried made the client quicker to move, and lost:

| Option | `default` | `bad-busiest` | `second-herd` (seed 41872) |
|---|---|---|---|
| Before (cad35e0) | 1.49 | 3.23 | 4.54 |
| Keep all eight places | 1.58 | 2.53 | |
| Keep three (ea7b04b) | 1.47 | 2.53 | 5.7 |
| Hedge an overdue pull to any better promise | 1.60 | 3.01 | |
| Hedge it to a cache that has served, and leave both running | 3.58 | 4.99 | |
| Move it there, withdrawing at once; margin 0.2 s | 1.62 | 2.53 | 4.03 |
| The same with a margin of 0.4 s | 1.36 | 2.40 | 4.16 |
| The same with 0.2 s and a third of the time left (2338c5e) | 1.42 * | 2.24 | 3.9 |
| And a single block moves sooner (5be5124) | 1.33 | 2.14 | 3.58 |

\* With a fifth of the time left.

Other things that failed:

- **Asking a busy guard again as soon as another is silent,** since it is at least up. It is also full: `third-fails` went from 2.0 and 7.7 to 2.8 and 10.6.
- **Splitting a slow pull in halves** among other caches: `overstated` 7.1 against 6.5 without.
- **Trying a witness on a stream,** to tell a slow link from a trickle: `far-and-slow` 69 against 86, but `policed` 28 against 19.
- **Holding places with the last blocks** instead of the first. It made no difference to the herd, and no stopped client finished.
- **Leaving a request before it counted as late.** Two stalling caches then replaced each other for ten minutes, free of charge. Now only a source's first request is free.

## What a far client pays

Asking two at a time means that a client over 0.66 s away is seen by all four guards, where it was seen by three from 1 s. No witness sees it
before 2.3 s, as before. My first version let them in at 1.3 s, and sent cold clients to the authorities sooner: `third-fails` with seed 1 went from 6.0 to 13.6.

## Switching rules off

Each of about 90 rules was switched off by itself. The scheduler's tests caught about half, counting ten that were written for rules that had none.
These are kept because a load is worse without them:

| Rule | Load | With | Without |
|---|---|---|---|
| The next best keep their places | `bad-busiest` | 2.14 | 2.30 |
| A promise may slip by up to two patiences more | `bad-busiest` | 2.14 | 2.21 |
| Blocks move to a cache whose queue is passed | `second-herd` | 3.78 | 5.5 |
| An overdue queue isn't taken for a dead one | `second-herd` | 3.58 | 3.84 |
| The margin grows with the time left | `default` | 1.42 | 1.62 |
| A single block moves sooner | `silent` | 1.57 | 2.05 |
| A cache that ignored the survey comes last | `third-fails` | 7.6 | 8.7 |
| A burst shows a fast link | `overstated`, seed 500 | 6.5 | 7.4 |
| A slow link's pulls are gathered | `policed` | 19.7 | 23.3 |
| No opinions before the link is measured | `policed` | 19.7 | 21.8 |
| Patience allows for the link's queue | `slow-cold`, 300 clients | 5.89 | 6.34 |
| A long path gets more streams | `far-and-slow` | 34.8 | 38.4 |
| A later source's hints are followed | `five-signatures` in the lab's tests | 4.48 | 5.06 |
| One range goes early on streams | `streams` | 2.66 | 2.78 |

Small differences there rest on one seed. Three rules have no test, and were measured only together (`bad-busiest` 2.3 against 3.1). A second source is asked at once
for a snapshot without hints; a holder's second lateness costs it more; and a refusal after the first bytes counts as late. The last two came from a search of
scripted liars, which isn't kept, and took its worst case from 108 s to 27 s.

About twenty rules went, as nothing was worse without them. Among them were a holder's remembered rate, doubting hints of one kind, keeping a late request on a
full link, sparing an offer with a new request, the floor on an overdue finish, the higher price of a witness, longer ranges on slow links, and short questions for second opinions.
Switching off a rule that no test needed also led to a test that found a fault. A slow link that heard of a rival update went back and forth between the two, and read a fifth too much.

## What is left

Seed 77001 wasn't used for tuning, but for the stale fallback. The figures are warm and cold, simulated, at e9f46ec:

| Load | Shrunk | 0.2 | Now | Target |
|---|---|---|---|---|
| `default` | 2 | 0.51, 2.50 | 0.50, 1.38 | 0.5, 1.6 |
| `bad-busiest` | 2 | 0.66, 7.87 | 0.60, 2.27 | 0.8, 1.9 |
| `third-fails` | 2 | 2.43, 7.04 | 1.89, 6.78 | 1.0, 6.1 |
| `second-herd` | 2 | 0.94, 4.42 | 0.88, 3.62 | 1.0, 3.2 |
| `streams` | 2 | 0.75, 2.94 | 0.76, **3.14** | 0.75, 2.6 |
| `overload` | 4 | 5.18, 20.5; goodput 86% | 2.98, **22.3**; 87% | 90% |
| `largest` | 4 | 7.1, 56 | 6.1, **64** | No worse |
| `far-and-slow` | 1 | 10.8, 11 never finish | 10.2, 38.9 | 9, 26 |
| `stopped` | 1 | | 58; 1 of 100 never | All finish |
| `lossy` | 2 | 0.82, 3.04 | 0.82, 2.53 | No worse |
| `slow-cold` | 1 | 5.95 | 5.89 | No worse |

- **Caches that overstate their link** are the worst case, and worse than with 0.2: `overstated` is 1.33 and 6.5 against 0.68 and 4.7 (seed 500), and the three worst drawn mixes all have such caches.
  A pull sends most of a snapshot in one go, so the cache's link drops much of it, and the pull then crawls at a piece every round trip. TCP is clocked by its
  acknowledgements and does better. The client can't tell this from a policed line, where a stream is the wrong answer.
- **In `overload` the links are full from start to end.** The first nine seconds deliver a quarter less than the rest, while warm clients' many small exchanges pass.
- **In `third-fails`** the live guards and the one live fallback are full, so a warm client needs several tries.
- **On streams** a busy fallback costs a cold client two more round trips.
- **The machine didn't get smaller.** It has about 3,840 lines and 26 constants, as the rules that went paid only for those that came.
