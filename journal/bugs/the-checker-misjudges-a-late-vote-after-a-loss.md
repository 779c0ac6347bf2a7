# The checker fails two scenarios for the wait after a lost disk

Found by a model that ran the whole campaign before release 0.4. It is open.

## How it showed

One authority came back with an old disk, and three others were killed. Two periods were missed, and the checker excused them. The third came 4.7 s late, 0.2 s after the three had returned, and the checker failed it.
That was `long-absence`. In `forgotten-document` two old disks beside three that were down made three lists late in the same way.

## Cause

The authority waited for a sixth peer, as it must. The checker takes its vote in the third period for a sign that it had caught up, though that vote came after the deadline.

## Fix

I tried counting it as lost until the span's end. That removed the false verdicts on the deadline, but both runs still failed. Caches got the late list just after its period began, and two authorities that were catching up had no `in-use` events.
So the checker is unchanged, and errs on the strict side.

## Test

Those two files in `checker/scenarios`, with seed 70107. CI doesn't run them.
