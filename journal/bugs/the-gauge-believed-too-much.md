# An outage or one liar could slow a cache through its gauge

## The problem

[The gauge](../speed/a-cache-that-heeds-its-losses.md) was meant to give a range no more power than its flood has. Reading it suggested four ways past that, and the scheduler's tests in `losses.rs` showed each. The figures are the pace as a part of the stated rate, in virtual time.

| Case | Cause | Before | Now |
|---|---|---|---|
| A sound, full link drops everything for 0.1 s | The cut took the worst span. The losses then ended, so it seemed right, and held for a second for each witness | 0.16 | Over 0.95 |
| One liar, while the others lose 2% | Any loss made a range a witness, and the liar's bytes made the span heavy | 0.06 | 0.94 or more |
| One liar, on a link that really has half | The depth went by bytes, and one host's burst can be most of a span | 0.13 | Over 0.43 |
| Eight liars rest for 5 s, and then flood | What they took was averaged over the whole cut | 0.56 | 0.94 |

The first needs no attacker, and is the worst.

## The changes, and what each costs

A witness must itself have lost a fifth. No range counts for more than another in a span's loss. What witnesses take is averaged over a quarter of a second. No cut goes below what the link carried just before.

These are **simulated** p99 seconds in `overstated`, on simple paths and shrunk four times, as means over seeds 771 to 773.

| Gauge | Warm | Cold |
|---|---|---|
| As it was | 0.81 | 2.98 |
| Only the witnesses' own losses | 0.82 | 2.94 |
| Only equal weights | 0.86 | 3.18 |
| Only the quarter of a second | 0.83 | 3.01 |
| Only a floor, the mean of five spans | 0.90 | 3.19 |
| All four | 0.90 | 3.23 |
| All, with four fifths of that floor | 0.87 | 3.08 |
| All, with a floor only from spans that lost under 5% | 0.89 | 3.18 |
| **All, with the least of five spans as the floor** | 0.87 | 3.13 |

I had expected the mean to cost nothing. A router's queue probably takes in the last spans before the first loss, so they look better than the link is. Four fifths of the floor does as well as the least, but an outage would then cost a fifth of a sound link.

On three fresh seeds, 781 to 783, and shrunk twice, warm went from 0.66, 0.65 and 0.71 s to **0.66, 0.71 and 0.74**, against a target of 0.7. Cold went from 2.5 to 2.9 s to 2.5 to 3.0, against 3.
So caches that overstate their links pay about 5%, and sound ones are spared a collapse.

## What remains

An outage in the first half second of a rush, or one that follows half a second with few pulls, still makes a deep cut. Only sending more again could tell it from a narrow link. That was only reasoned.
