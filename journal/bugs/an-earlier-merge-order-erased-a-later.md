# An earlier merge order erased a later one, and one could last for centuries

Found by a model that reviewed the operators' commands.

## How it showed

The earlier of two orders was installed last, and carried out. A draft that was edited to last until 2217 was approved and installed.

## Cause

`install` replaced the file without reading it, and seven days was only the drafter's default.

## Fix

`install` refuses an order that ranks below one that still counts, by the merge's own rank. `approve` and `install` refuse one that lasts more than seven days, with an hour's slack for clocks.

## Test

`an_earlier_order_does_not_replace_a_later_one` and `an_order_that_lasts_more_than_seven_days_is_not_approved`.
