# A data folder that moved while release 0.3 was back counted as lost

Overtaken by [one test for restores](one-test-for-restores.md).

Found by a model that tested the fix for copied data folders.

## How it showed

An operator tried this release, went back, moved `data_dir`, and upgraded again. With three others down, nothing was published.

## Cause

Release 0.3 left this release's note of the file's inode as it was, and writes no `last-run`.

## Fix

Open. One attempt failed, and is undone. I ignored the note whenever an earlier release had written the file last, and left those files to the rule of birth times.
A model that tested that fix then copied such a file over a standby's older one with `cp -a`. It kept its early birth, passed for current, and a receipt was broken. Lost data is worse than this wait.

That model also showed that the copy passes, with or without the attempt, if the first host only ever ran 0.3 and the standby had tried this release. It is then [written into an older file](a-backup-of-0-3-passes-for-a-reboot.md#what-remains), and has no note at all.

## Test

`data_that_moved_while_release_0_3_was_back_is_no_copy` is expected to fail. `data_of_release_0_3_that_is_written_over_a_standbys_older_file_is_a_copy` fails with the attempt.
