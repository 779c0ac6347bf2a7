# A backup from before going back to 0.3 passed for a move

Overtaken by [one test for restores](one-test-for-restores.md).

Found by a model that tested upgrades on real processes.

## How it showed

Three operators copied `data_dir` and went back to release 0.3, which gave a receipt. They put their copies back and started this release. It served at once, and the lists lacked the upload.

## Cause

Release 0.3 writes neither the marker nor `last-run`, so both still fitted the backup, and the new file passed for a move. The journal named the later run, but was asked only beside a copied marker.

## Fix

A journal of another run now always makes the data a copy. Another file than the one that this host wrote needs the journal's word as well as that of `last-run`. A document that was overwritten counts beside this release's file too.

That left a backup which is written into the old file while the journal is gone too. It needs a trace of release 0.3 outside the data folder and the journal, and there is one to be had. At each start, before it names its run anywhere, that release gives a checksum to every pledge that has none, silently and in a new file. So this release keeps such a pledge, `tripwire.pledge`, which names its run and its own file. If it has been rewritten, and the data folder names no later run, the data is a copy. If a backup of the key folder was put over it, it is another file than the one that it names, which counts unless a journal vouches for the data.

It is set anew only once the data folder holds the start's finding. It names the run so that a power cut between the two is no loss.

## What was not built

The plan was to apply the [signs of another writer](a-backup-of-0-3-passes-for-a-reboot.md#fix) to this release's file while the network has merge version 3. They would have made a loss of a reboot after a change of owner, or with a clock that is behind. This release also renames its file into place, so a power cut just after a start leaves the times that `cp -a` does. And they would have missed a plain `cp` before a reboot. The tripwire reads no clock.

## Test

`a_backup_from_before_going_back_to_release_0_3_is_a_copy`, `a_backup_from_before_going_back_is_a_copy_though_it_is_written_into_the_file_at_a_reboot`, `what_release_0_3_did_to_the_key_folder_makes_no_later_reboot_a_loss`, and `reproductions/scripts/restored_after_going_back.py`, which runs release 0.3 itself.

## Cost

A move of `data_dir` across a reboot, or to a new container, counts as a lost disk, since its files are those of such a restore. `data_that_moves_to_another_disk_at_a_reboot_is_no_copy` is expected to fail.

Each start writes one more small file. To start after this release, 0.3 must be able to rewrite it, and refuses if its first byte is damaged. A start of 0.3 that fails on a full data disk now counts as a loss after a reboot too.

## What remains

Nothing trips if the file was deleted or damaged, or if this release's last run never set it: the key folder had no room for all of that run, or the start was cut off just after it had written the data folder. A [snapshot](a-restored-backup-passed-for-a-reboot.md#what-remains-and-why) of both folders puts the very file back.
