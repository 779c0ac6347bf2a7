# A cache failed its test download with a later list

A tester, a model, read this in the code. It was shown in a unit test, and not on processes.

## Cause

An authority took only the list that it had in use itself. Liars can show a finished list to the caches alone. Every honest cache would then fail, and those of the liars would pass with the older list.

## Fix

A later list passes too, if a quorum has signed it and its period has begun.

## Test

`a_cache_passes_with_a_later_list_that_is_in_use_and_that_its_tester_lacks` failed first.
