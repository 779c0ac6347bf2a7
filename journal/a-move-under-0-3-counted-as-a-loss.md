# A data folder that moved while release 0.3 was back counted as lost

Found by a model that tested the fix for copied data folders.

## How it showed

An operator tried this release, went back, moved `data_dir`, and upgraded again. With three others down, nothing was published.

## Cause

Release 0.3 left this release's note of the file's inode as it was, and writes no `last-run`.

## Fix

The note counts only if this release wrote the file last. The rule for files of 0.3 judges the others.

## Test

`data_that_moved_while_release_0_3_was_back_is_no_copy`.
