# A prompt copy passed for a reboot

Found by a model that tested the fix for [restored backups](a-restored-backup-passed-for-a-reboot.md).

## How it showed

Three operators copied both folders to standbys with `cp -r`, just after a stamp. One more upload got a receipt, their hosts died, and the standbys started beside three that had been down. The next document lacked the upload. Nobody lied.

The same tester showed by reading that a backup without the marker can be noticed too.

## Cause

The marker held its own change time, and allowed 250 ms for the write. A busy authority rewrites it at every stamp, so most copies fell within that. So would any copy to a host whose clock is behind.

## Fix

Each marker is a new file, which names its own inode and birth time and is renamed into place. Both must be equal, and neither is compared with a clock. The device's number is left out, since a reboot can change it.

It must be a new file each time. With one file for life, a backup that `cp` writes over it would keep its identity.

A count above zero with no marker and no journal is a loss too. A marker of zero is written before the first count, or a power cut between the two would pass for a restore.

## Test

`a_marker_that_is_copied_at_once_is_known_for_a_copy` and its two neighbours, `a_backup_of_both_folders_that_left_the_marker_out_breaks_no_receipt`, `a_power_cut_between_the_first_count_and_its_marker_is_no_loss`, and `reproductions/scripts/copied_host.py`. Only ext4 and tmpfs were tried.

## Cost

Each commit with a stamp or vote syncs the key folder as well as the marker. That wasn't measured. An authority whose marker is damaged, or whose key folder has never taken a write, is lost at each reboot. Where files have birth times, a change of owner or mode no longer counts as a loss.

## What remains

This fix [failed without birth times](a-marker-without-a-birth.md), and [on a full disk](a-full-key-disk-froze-the-marker.md). A copy now passes only if it gets its original's inode number, and is born in the same tick of the kernel's clock. A hard link to an old marker is that marker. Snapshots are [as before](a-restored-backup-passed-for-a-reboot.md#what-remains-and-why).
