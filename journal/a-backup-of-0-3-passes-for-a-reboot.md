# A backup that release 0.3 made passed for a reboot

Found by a model that tested the fixes on real processes.

## How it showed

Three operators backed up both folders, and all upgraded. An upload got a receipt. Before the next cut the three rebooted with those backups, beside three that were down, and the document lacked the upload.

## Cause

Such folders have no marker and no count, and look like a first start of this release after a reboot. Only a later vote would expose them.

## Fix

There are two rules, since each misses something.

- **An upgraded host gives its peers a number** before its first stamp, as [after a reboot](a-clone-kept-its-originals-number.md). The backup takes another, and a peer shows the first. Five and five of eight peers share only two, so two liars or two other restored hosts can hide it from one whose other peers never heard of the upgrade.
- **The file shows that it is a copy.** Earlier releases make `records.redb` once, and note each start in it. One that was born over 5 s after that start is a copy, also if it was written over this release's file, which is made anew at each start. The finding is stored with the first write, since a start that fails later would otherwise hide it. At first the journal of that run overruled it, but the next tester showed that every backup from that run fits it. That tester also showed that a file which this release had once written was never checked.

An upgraded host's number has the lowest rank. With the time in it, a standby of release 0.3 would have outranked the host that replaced it, and passed for current.

## Test

`a_backup_that_release_0_3_made_breaks_no_receipt`, the last four of `boots.rs`, and `a_file_of_release_0_3_that_is_younger_than_its_last_run_is_a_copy`.

`a_power_cut_between_the_first_count_and_its_marker_is_no_loss` took one host back to release 0.3, which is now this very fault. It upgrades all nine instead.

## Cost

An upgrade on a copy of `data_dir` counts as a lost disk.

## What was not built

Six peers for every upgrade by reboot. In a container each upgrade is one, so no network with three down could have upgraded. And three restored hosts would still have been each other's peers.

## What remains

Only the number exposes a snapshot, a copy on a file system without birth times, or one on which release 0.3 has run again. And it does so only if this release had run before the restore.

So a restore just before the upgrade passes in those cases, as it does under release 0.3. So does one that is written into that release's own file, which keeps its birth: `a_backup_that_is_written_into_the_file_of_release_0_3_is_a_copy` is expected to fail. No fix was tried. `cp -a` leaves a change time after the time of modification, but so does `chown`, and a plain `cp` doesn't.
