# A standby's own marker vouched for data that was copied there later

Overtaken by [one test for restores](one-test-for-restores.md).

Found by a model that tested the fixes to copied folders on real processes.

## How it showed

Three standbys had been started once, and later got a copy of `data_dir` alone. An upload got a receipt, the first hosts died, and the standbys served at once. The next document lacked the upload. Former hosts did the same.

## Cause

The trial wrote the standby's own marker, whose count was below the copy's. Nothing checked that `records.redb` was the file that this host had written.

## Fix

Each new `records.redb` names its own inode and birth, as the marker does. If it is another file, it is believed only if the key folder's `last-run` names the same run.

Neither sign would do alone. The runs also differ after a power cut between their two writes, and after going back to release 0.3, but the file then stays the same. The file also differs after `data_dir` moves to another disk, but the runs then agree, and the marker's count shows whether the data is old.

## Test

`a_standbys_own_marker_does_not_vouch_for_data_that_was_copied_there_since`. Two more in the same file pin the power cut and the move.

## Cost

The file gains a table, which earlier releases ignore. A move of `data_dir` counts as a loss if the last start couldn't write `last-run`, or [the journal is gone](a-backup-from-before-going-back.md).

## Without birth times

There only the inode was compared, so a copy that got its original's number passed. Now an equal inode proves nothing by itself, and the host's own `last-run` or its journal must name the file's run. The two cases in which the runs differed are closed.

- **A power cut between the two writes.** `last-run` is written before the data too, and then names both runs. The earlier goes before anything is said. If that first write finds no room, the old file stays, or a move away from a full disk would count as a loss.
- **Going back to release 0.3.** The file still says which run of this release last wrote it, and `last-run` names that one.

A change of mode during a run makes `last-run` look copied, so it is then renewed with the next marker.

One id for each host, in the marker and in the data, would have been simpler. But a standby that was cloned from its first host would share it, and that is where inode numbers are likeliest to agree.

`without_births_a_copy_of_the_records_with_the_same_inode_is_another_file` has six such histories. Each start writes `last-run` once more. Without births, a reboot counts as a loss while that file can't be written.

## What remains

A standby that is a clone of the whole disk, and hasn't run since, names the first host's run as its own. It is [a snapshot](a-restored-backup-passed-for-a-reboot.md#what-remains-and-why), with or without births.
