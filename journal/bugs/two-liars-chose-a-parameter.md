# Two liars chose a parameter while three operators were raising it

Found by a model that reviewed the list's flags, weights and merge.

## How it showed

Three honest authorities voted `max-per-ipv4 = 32`, two liars voted 1, and the document said 1.

## Cause

Parameters were tallied like weights, with "unset" as 0. Both 1 and 32 were above it, so the fifth vote on that side was a liar's.

## Fix

A parameter changes only to a value that five name alike, as the manual said. Reading 0 as the default would have failed for parameters that this release doesn't know. It takes [merge version 4](merge-version-4.md).

## Test

`two_liars_cannot_lower_a_parameter_that_three_honest_authorities_are_raising`. The cost is that operators who name different values change nothing.
