# A backup that release 0.3 made passes for a reboot

Found by a model that tested the fixes on real processes.

## How it showed

Three operators backed up both folders, and all upgraded. An upload got a receipt. Before the next cut the three rebooted with those backups, beside three that were down, and the document lacked the upload.

## Cause

Such folders have no marker and no count, and look like a first start of this release after a reboot. Only a later vote would expose them.

## Fix

It is open, and none was built. The manual says to empty `data_dir` after such a restore. Counting every such start as a loss would make an upgrade by reboot wait for all nine. If an upgraded host gave its peers a number before its first stamp, they could show it.

## Test

`a_backup_that_release_0_3_made_breaks_no_receipt`, which is expected to fail.
