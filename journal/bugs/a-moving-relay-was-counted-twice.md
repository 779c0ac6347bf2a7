# A relay that moved was counted twice

Found by a model that reviewed the list's flags, weights and merge.

## How it showed

It had a run of 20 after 10 periods, and took twice its weight from its range's share.

## Cause

Its old and new profiles are both judged, and both were recorded.

## Fix

A key is recorded once, as up if either address answers. It has one claim to weight, which counts in both ranges. Counting only the new range would have let a liar's later revision bring it back to the old one uncapped.

## Test

`a_relay_that_moves_gains_one_period_of_uptime_in_a_period` and `relays_that_move_within_their_range_count_once_towards_its_share`.
