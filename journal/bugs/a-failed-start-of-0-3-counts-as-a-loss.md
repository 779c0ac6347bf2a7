# An upgrade after 0.3 failed to start on a full disk counts as a loss

Overtaken by [one test for restores](one-test-for-restores.md).

Found by a model that tested the fix for copied data folders.

## How it showed

Release 0.3 exited for lack of room. The operator made room and started this release, which took its folders for a copy. With three others down, nothing was published.

## Cause

Release 0.3 names its new run in the journal before the data folder. So the two differ, as on a standby that was given a copy, and there is no marker to tell.

## Fix

Open, since a fix would lose data. It came with the fix for [a standby's journal](a-standbys-journal-vouched-for-a-copy.md), which stays because that fault lost data.

The plan was to leave a data file of release 0.3 to the rules for those files. But let a backup of an earlier run be written into the file, and let release 0.3 then fail to start, as it may if the restore filled the disk. It opens and closes the file, which gives it the times of a true write. Both files are then as after the failed start alone, and only the two runs' difference exposes the backup.

## Test

`an_upgrade_after_release_0_3_failed_to_start_on_a_full_disk_makes_no_copy` is expected to fail. `a_backup_on_which_release_0_3_failed_to_start_is_a_copy` is its twin.
