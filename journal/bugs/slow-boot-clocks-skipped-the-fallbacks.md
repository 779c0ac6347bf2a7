# Slow clocks at boot skipped the fallbacks, and began an empty list

Found by a model that tested the authorities on real processes.

## How it showed

All nine disks were lost while the only fallback was paused. Six clocks read a date before genesis for two seconds. The authorities began a new, empty list, though the fallback had the old one.

## Cause

`ask_fallbacks` read the clock once. A start before the second round waits for no fallback, so it said at once that they had nothing, and that word can't be taken back.
By the same reading, any stored list passed for one that was made after the start, which also ends the wait.

## Fix

The protocol now decides whether the network is new, from its start as the corrected clock dates it. `ask_fallbacks` reads the clock each time, and a list that is ahead of that clock ends no wait.

The report suggested going by the round of the vote. Then founders whose first round failed would wait for a silent fallback, which they never did before. So the start still decides, and the fix costs nothing.

## Test

`a_clock_before_genesis_speaks_for_no_silent_fallback` fails without the fix. `a_start_that_only_a_slow_clock_put_before_genesis_waits_for_the_fallbacks` guards the rule in its new place, and `a_new_network_waits_for_no_fallback` moved there with it.
