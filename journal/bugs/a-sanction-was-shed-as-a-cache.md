# A bad exit shed its sanction by returning as a cache

A model that tested the unchanged programs as real processes found it.

## How it showed

A rejected exit was dropped, and its address was moved from `reject` to `bad_exits`. It returned elsewhere as a cache, and then as a good exit.

## Cause

No cache got `BadExit` that hadn't had it, and the merge forgets the hits of an entry with no sanction.

## Fix

Any identity with a hit can get the mark. Only opinions change, and the merge doesn't.

## Tests

`a_rejection_that_became_a_bad_exits_mark_is_not_shed_by_returning_as_a_cache`.
