# Liars can't falsify a weight, but they can make it move

## The problem

In the stand-in, the first period with two liars had a delta of 8.3 kB against the usual 2.4, and the
warm p99 went from 1.1 to 1.7 s. All nine votes were merged. Each honest authority measures with its
own 10% noise, so two votes that move to one end shift most relays' median by one honest rank. The
result is honest, and every client pays for it. The same happens when the liars stop, and liars that
alternate would cause it every period.

I had expected the rule "keep the parent's value between the two medians" to absorb this. With nine
votes the two medians are one value, so it absorbs nothing.

## Options, none built

| Option | Effect |
|---|---|
| Keep the parent's value anywhere between the third lowest and third highest vote | Immune to liars, and still in the honest range. But that band is about 6% either way, and the median real change is 3%. Deltas would shrink because weights stop following the truth |
| Count absent authorities as voting for the parent's value | No loss of accuracy, but it changes only the case of seven votes. One absent authority already moves nothing |
| Leave out the votes of proven equivocators | Helps against two-faced liars only. A consistent false weight leaves no proof |
| Move a weight only when a majority's own votes changed | Tells a real change from a shift of ranks, with no dead band. It needs each authority's previous vote as state in the merge, which the document would have to carry or name |

The median (1d5a701) stays: the cost is bounded at about 3.5 times a delta, and the first option pays for it
with accuracy in every period. The last option is the one to try; [quiet votes](quiet-votes.md) did.
