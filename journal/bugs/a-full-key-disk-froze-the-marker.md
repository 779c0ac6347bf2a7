# A full key disk froze the marker, and an old data folder went unnoticed

Found by a model that tested the fixes on real processes.

## How it showed

Stamps went on while the key folder's disk was full. A backup of `data_dir` from that time then passed at a reboot, and a receipt was broken.

## Cause

The marker used to be written in place. [Making each a new file](a-prompt-copy-passed-for-a-reboot.md) needs room.

## Fix

At first the old marker was written in place if no new file could be made. My first form named the change time of the write before, so without birth times the marker was its own copy. The next tester found that. My second set the file's time first, which only its owner may do, and the tester after that found it. The third [let a backup of both folders pass](a-backup-onto-a-full-key-disk.md), and the marker is now removed instead.

## Test

`no_old_value_stays_where_no_new_file_can_be_made` and `no_old_value_stays_in_a_marker_of_another_owner_that_cannot_be_removed`.
