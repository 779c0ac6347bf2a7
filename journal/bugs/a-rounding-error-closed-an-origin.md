# Sixteen ranges closed an origin through a rounding error

A model that reviewed uploads found it.

The queue rounded each range's part of an upload up. Its clock ran ahead of the ranges that stayed in it, so every other range was placed further back, and from the eighth period all were refused.

It now counts in parts of a byte, and rounds down. In the test, `sixteen_ranges_that_flood_keep_out_no_retirement`, no retirement then waited over 1.25 s in 16 periods.
That was measured before [retirements went first](floods-kept-out-listed-relays.md), so `sixteen_ranges_that_flood_keep_out_no_other_upload` now guards the rounding. The fix costs nothing.
