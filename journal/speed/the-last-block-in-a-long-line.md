# The last block in a long line

Figures are **simulated** cold p99 seconds, unless said. `default` is shrunk four times, and "simple" is that load with `clients.simple_paths=true`. Each p99 rests on ten clients, so differences under 0.1 s are noise.

## The problem

A calm cold start on simple paths was a fifth to two fifths slower in release 0.6 than in 0.5.1. In the slowest starts, one block waited a second in one cache's line while seven caches had finished.
[A second's margin](../design/dealing-blocks.md#what-each-step-gained) kept it there. That margin exists because a cache which begins just as its blocks are withdrawn sends them for nothing.

## The choice

1. **The margin holds only while a withdrawal could cross the bytes.** That is from when the promised turn is a round trip and half the promise away. Before then a source that has the turn takes the block for any gain. A mere promise still needs the whole margin.
2. **A line that was left gets no block from a shorter one,** unless that is late. An emptied hand used to be refilled at once, so each move was followed by another.

## Each option

Each cell has seeds 1 and 2, and then the repeated bytes in percent.

| Option | Simple | `default` |
|---|---|---|
| Before | 1.79, 2.37; 1.1, 1.4 | 1.84, 2.18; 2.1, 2.6 |
| The margin times the sources' median line | 1.60, 2.05; 1.3, 1.6 | |
| Times the taker's own line | 1.55, 2.05; 1.5, 1.9 | |
| Times the bytes at risk | 1.57, 2.02; 1.4, 2.0 | |
| No margin for any taker until a quarter of the promise is left | 1.50, 2.11; 1.9, 2.6 | |
| The same, until half is left | 1.52, 2.08; 1.1, 1.4 | 1.58, 2.21; 3.2, 3.7 |
| The first rule alone | 1.58, 2.05; 1.3, 1.5 | 1.52, 2.14; 2.3, 2.9 |
| It, until seven tenths are left | 1.66, 2.30; 1.1, 1.3 | 1.54, 2.21; 2.5, 2.9 |
| **Both rules** | 1.55, 2.05; 1.4, 1.5 | 1.52, 2.14; 2.2, 2.4 |

The second rule took a cold client's requests in `default` from 11.9 and 12.9 to 10.1 and 10.6.

These gained nothing: asking a second cache for the block that holds a place, leaving a place for a promise that is 0.4 s shorter, and moving blocks on a pull's second promise too. The first and last together took seed 2 to 2.27, with 3.8% repeated.

**A wrong step.** The second rule first spared every source that had told of its line. A delta's source does that before it is asked for anything, so a guard's false promise of 5 s cost the places in three true lines of 6 s, and the client took 14.5 s for 6.4.
No load or test showed it, but one mix of [the search](../design/dealing-blocks-search.patch) did. The test is `a_false_promise_of_a_shorter_line_costs_no_place_at_another_guard`.

## On fresh seeds

| Load; seeds | 0.5.1, in its own lab | Before | After | Repeats before; after, % |
|---|---|---|---|---|
| Simple; 21 to 23 | 1.57, 1.60, 1.98 | 1.90, 1.90, 2.34 | 1.76, 1.70, 2.03 | 1.3, 1.2, 1.3; 1.3, 1.5, 1.3 |
| Its median | 1.15, 1.15, 1.36 | 1.10, 1.10, 1.30 | 1.01, 1.04, 1.22 | |
| `default`; 21 to 23 | | 1.79, 1.84, 2.14 | 1.63, 1.63, 1.89 | 2.7, 2.4, 2.6; 2.8, 2.6, 2.4 |
| `third-fails-behind --shrink 8`; 21 to 23 | | 10.0, 10.2, 10.0 | 10.0, 10.4, 10.2 | 3.9, 3.9, 3.9; 3.5, 3.6, 3.7 |
| Its warm p99 | | 4.86, 6.85, 5.25 | **5.18, 6.98, 5.38** | |
| `grown --shrink 4`, the failing hour; 11, 12 | | 42.5, 32.8 | 44.0, 32.5 | 2.7, 3.2; 2.8, 3.3 |
| `most-caches-hostile`, the last period; 11, 12 | | 5.4, 4.6 | 5.4, 4.5 | 13.1, 12.8; 13.2, 12.8 |
| `throttled-phones`; 11, 12 | | 80, 83 | 83, 78, and one client gave up | 4.5, 4.8; 4.4, 5.2 |
| Its warm p99 | | 9.5, 9.5 | **10.0, 9.7** | |

## What stands in the way

On those seeds the p99 on simple paths is still 2 to 12% above 0.5.1's, and the median a tenth below it. The floor of 0.76 s is three round trips with no line. But the links are about nine tenths full at the peak, and in the slow starts that I read every line was 0.3 to 0.9 s long.

The tail that is left is a cache whose promise slips by 0.5 s, which is just when a move would cross its bytes. Several of those had at first promised least, so I guess that many clients had moved their spare blocks there.
On seeds 21 and 22, half the margin gave 1.73 and 1.66, and scaling it by the median line as well gave 1.70 and 1.68. Neither is beyond the noise, so neither was kept.

**None of this was confirmed on sockets.** Four runs on three cores of a busy machine were void for both builds, as their generators were a second late.
