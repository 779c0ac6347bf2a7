# A relay that kept moving escaped `BadExit` and its scanners

Found by a model that reviewed the list's flags, weights and merge.

## How it showed

A lying origin gave each change of port to three honest authorities. After 30 periods an exit that all seven named was unmarked, and one that all seven measured at 10 weighed 50,000.

## Cause

A move carried flags and weight over, but dropped the opinions of the four who hadn't heard of it.

## Fix

Such a vote counts with its opinion on the parent's entry, for weight, `Fast`, `Stable`, `Guard` and imposing a sanction. It can't lift a sanction, since it hasn't seen the new address. Two siblings went with it: a cache that moves starts from capacity 0, and a relay that turns into a cache can still be marked. It takes [merge version 4](merge-version-4.md).

## Test

`an_exit_that_all_seven_honest_authorities_name_is_marked_though_it_keeps_moving`, `a_weight_follows_all_seven_honest_scanners_though_the_relay_keeps_moving`, `voters_that_have_not_heard_of_a_move_lift_no_sanction`, `a_cache_that_tells_few_of_its_move_keeps_no_capacity` and `an_exit_that_all_name_is_marked_though_it_keeps_changing_its_role`.

My first form left a gap: a voter that found the old address dead abstained on the three flags, so a relay that really moved in every period kept `Guard`. Such a voter now counts against them. `a_slow_relay_loses_guard_though_it_leaves_each_address_before_most_have_probed_it` shows that.
