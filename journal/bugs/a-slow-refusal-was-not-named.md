# `relay --once` hid the cause of slow refusals

Found by a model that tested six founders on real processes.

## How it showed

The command gave up after 20 s with "no authority has given a receipt that could be checked", though authorities had answered 503 with a cause.

## Cause

The agent reported failures only once every authority had been tried. Each of the six takes 10 s to refuse, so the first try outlasted the limit.

## Fix

`Agent::noting_failures` tells of each failure as it comes, and the command adds those of an unfinished try to its message. That also serves `--leave` and `--retire`.

## Test

`a_try_that_outlasts_the_limit_names_the_causes_that_it_has_met`.
