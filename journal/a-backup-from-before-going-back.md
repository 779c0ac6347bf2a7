# A backup from before going back to 0.3 passed for a move

Found by a model that tested upgrades on real processes.

## How it showed

Three operators copied `data_dir` and went back to release 0.3, which gave a receipt. They put their copies back and started this release. It served at once, and the lists lacked the upload.

## Cause

Release 0.3 writes neither the marker nor `last-run`, so both still fitted the backup, and the new file passed for a move. The journal named the later run, but was asked only beside a copied marker.

## Fix

A journal of another run now always makes the data a copy. Another file than the one that this host wrote needs the journal's word as well as that of `last-run`. A document that was overwritten counts beside this release's file too.

## Test

`a_backup_from_before_going_back_to_release_0_3_is_a_copy`.

## Cost

A move of `data_dir` across a reboot, or to a new container, counts as a lost disk, since its files are those of such a restore. `data_that_moves_to_another_disk_at_a_reboot_is_no_copy` is expected to fail.

## What remains

The backup passes if it is written into the old file and the journal is gone too, unless it overwrote a document without restoring its times, or peers show a later vote. `a_backup_from_before_going_back_is_a_copy_though_it_is_written_into_the_file_at_a_reboot` is expected to fail.

The [signs of another writer](a-backup-of-0-3-passes-for-a-reboot.md#fix) would expose most of that. But they would make a loss of every reboot after a change of owner, or with a clock that is behind, long after any way back has gone. They could apply only while the network has merge version 3, and so could the cost above. That needs the protocol's help, and wasn't tried.
