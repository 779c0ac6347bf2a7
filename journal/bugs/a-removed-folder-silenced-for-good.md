# A removed runtime folder silenced an authority until its restart

Found by a model that tested the core on real processes.

## How it showed

It repeated the same failed write for ever. A logout can clear `/dev/shm` under systemd's defaults.

## Cause

Folders are made only at the start, and a failed write was always repeated.

## Fix

If a write fails and one of the three folders is gone, the authority exits and names it. Its supervisor's restart then takes the usual way for a lost journal or disk. Making the folder again would have lost its lock.

## Test

`a_write_to_a_folder_that_was_removed_fails_and_the_folder_is_named`.
