# A backup that release 0.3 made passed for a reboot

Overtaken by [one test for restores](one-test-for-restores.md).

Found by a model that tested the fixes on real processes.

## How it showed

Three operators backed up both folders, and all upgraded. An upload got a receipt. Before the next cut the three rebooted with those backups, beside three that were down, and the document lacked the upload.

## Cause

Such folders have no marker and no count, and look like a first start of this release after a reboot. Only a later vote would expose them.

## Fix

There are two rules, since each misses something.

- **An upgraded host gives its peers a number** before its first stamp, as [after a reboot](a-clone-kept-its-originals-number.md). The backup takes another, and a peer shows the first. Five and five of eight peers share only two, so two liars or two other restored hosts can hide it from one whose other peers never heard of the upgrade.
- **The file shows that it is a copy.** Earlier releases make `records.redb` once, and note each start in it. One that was born over 5 s after that start is a copy, also if it was written over this release's file, which is made anew at each start. The finding is stored with the first write, since a start that fails later would otherwise hide it. At first the journal of that run overruled it, but the next tester showed that every backup from that run fits it. That tester also showed that a file which this release had once written was never checked.

A backup that is written into an older file keeps that file's birth, and some file systems have none. A model that wrote down every history of the two folders as a table found four more signs.

| Sign | Exposes |
|---|---|
| The change time isn't the time of modification. A write sets both alike | `cp -a`, `rsync -a` and a rename |
| The file changed after its run had ended: after this boot began, if the run was in another, or after the run closed its journal | A plain `cp` after a reboot, onto a standby, or after a clean stop |
| A document was written long after its birth, and since the run began | A plain `cp -r` of the folder |
| The key folder has this host's own marker, and the file lacks this release's note | A copy on a standby that has tried this release |

A start on a full disk can't store its finding, and a reboot would take the journal away. So it also sets the file's time of modification back, which needs no room.

An upgraded host's number has the lowest rank. With the time in it, a standby of release 0.3 would have outranked the host that replaced it, and passed for current.

## Test

`a_backup_that_release_0_3_made_breaks_no_receipt`, the last four of `boots.rs`, `a_file_of_release_0_3_that_is_younger_than_its_last_run_is_a_copy`, the table in `history_tests.rs`, and `reproductions/scripts/restored_before_the_upgrade.py`, which runs release 0.3 itself. The table plays reboots and missing births by pretence. No real reboot was tried.

`a_power_cut_between_the_first_count_and_its_marker_is_no_loss` took one host back to release 0.3, which is now this very fault. It upgrades all nine instead.

## Cost

An upgrade on a copy of `data_dir` counts as a lost disk. So does one after the file's owner, mode or security label was set since release 0.3 last wrote it: `a_change_of_mode_just_before_the_upgrade_makes_no_copy` is expected to fail. So may one across a reboot that set the clock back, or on a file server whose clock is ahead.

## What was not built

Six peers for every upgrade by reboot. In a container each upgrade is one, so no network with three down could have upgraded. And three restored hosts would still have been each other's peers.

## What remains

Only the number exposes a snapshot, or a copy on which release 0.3 has run again. And it does so only if this release had run before the restore.

One restore with ordinary tools passes too. It takes a plain `cp`, of `records.redb` alone into the old file, or of anything where there are no births. And nothing must show when release 0.3 stopped: it was killed, or its journal was removed without a reboot, or the reboot came after the restore. `a_plain_cp_into_the_file_of_release_0_3_is_a_copy_though_nothing_shows_when_it_stopped` is expected to fail.

No rule on the host can tell that from this run, in which nothing is lost. Release 0.3 is cut off from its peers when the backup would be made, so it casts no more votes. It last writes the file when the restore would, as it does when it stores an upload or is stopped. The file then has the same inode, birth and times in both runs, and its records carry no time of writing. So comparing the last vote with the file's time would make every host lost that is upgraded during an outage, and would still miss a backup of the same period.

Peers show a later vote, as they do for [a snapshot](a-restored-backup-passed-for-a-reboot.md#what-remains-and-why), and the argument there holds for stamps.
