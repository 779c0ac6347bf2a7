# A copied `last-run` vouched for the data that came with it

Overtaken by [one test for restores](one-test-for-restores.md).

Found by a model that tested the fix for copied data folders.

## How it showed

Three standbys had run before. They were given `data_dir` and all of `keys` but the file `marker`. They served at once, and a receipt was broken.

## Cause

A copied `records.redb` passes if `last-run` names its run, so that the folder can move. Nothing asked whether `last-run` was a copy too.

## Fix

A copied `last-run` no longer vouches beside the host's own marker. If both are copies, both folders have moved, and the journal decides as before.

## Test

`a_last_run_that_was_copied_to_a_standby_does_not_vouch_for_the_data_that_came_with_it`.

## Cost

A model that tested this fix found its cost. Without birth times, [a change of owner or mode](a-marker-without-a-birth.md#what-remains) makes `last-run` look copied, and a later move of `data_dir` counted as a loss. It is now renewed with the next marker, as `moves_and_changes_of_mode_lose_nothing` shows.
