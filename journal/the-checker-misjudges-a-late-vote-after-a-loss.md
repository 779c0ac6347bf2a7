# The checker fails `long-absence` for the wait after a lost disk

Found by a model that ran the whole campaign before release 0.4. It is open.

## How it showed

One authority came back with an old disk, and three others were killed. Two periods were missed, and the checker excused them. The third came 4.7 s late, 0.2 s after the three had returned, and the checker failed it.

## Cause

The authority waited for a sixth peer, as it must. The checker takes its vote in the third period for a sign that it had caught up, though that vote came after the deadline.

## Fix

I tried counting it as lost until the span's end. That removed the false verdict, but the run still failed for lack of `in-use` events from the two that were catching up, which I didn't trace. So the checker is unchanged, and errs on the strict side.

## Test

`checker/scenarios/long-absence.toml` with seed 70107, which CI doesn't run.
