# The move to merge version 4 cut measured weights to the cap

A model that tested the fixes to uploads and the merge on real processes found it.

## How it showed

A network of release 0.3 had lost five of its nine scanners, and kept weights of 50,000. From the second document of version 4 they were 10,000.
[The mark for measured weights](a-lower-cap-did-nothing.md) caused it.

## Cause

An authority without a scanner abstained on the mark of a weight above the cap, so as to keep it. A parent of version 3 has no mark to keep.

## Fix

On such a parent it votes for the mark. The merge is unchanged in both versions: it can't carry the mark over itself, since the cap is each operator's setting.
The cost is that a relay's own figure that stands above a cap which was lowered under version 3 is marked too.

## Test

`a_measured_weight_outlasts_the_move_to_version_4_though_most_scanners_are_lost`.
