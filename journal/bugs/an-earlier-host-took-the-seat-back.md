# A host that had booted on a fast clock kept the seat from its standby

Found by a model that tested the authorities on real processes.

## How it showed

An authority booted an hour ahead, and its clock was corrected. A standby then started. The earlier host took the seat back each time, and the standby never caught up.

## Cause

A host gives way to one that started later. It had kept its own start as a time of day, by the wrong clock.

## Fix

The start is kept by the monotonic clock, and dated anew each time that it is needed. The fix costs nothing.

## Test

`a_host_that_started_on_a_fast_clock_gives_way_to_a_later_one`.
