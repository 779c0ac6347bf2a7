# A change that waited for room held up a move

A model that tested the unchanged programs as real processes found it.

## How it showed

A relay in a full range had a longer policy waiting, and moved inside its /24. Eight lists later it was at its old address, without `Running`.

## Cause

Only a new onion key was sent ahead of changes that need room.

## Fix

A move inside the wide range goes ahead too.

## Tests

`a_move_inside_the_range_goes_ahead_of_changes_that_wait_for_room`.
