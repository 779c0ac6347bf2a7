# A host on a copy of both folders didn't take the seat

Found by a model that tested fail-overs on real processes.

## How it showed

A standby started on a current copy of both folders while the original ran. The original went on, and the standby said only "catching up".

## Cause

The copy looked like a reboot, so both hosts had one number.

## Fix

[A copied marker is noticed](a-restored-backup-passed-for-a-reboot.md). The host is then lost, and takes a higher number. [A clone of the whole disk](a-clone-kept-its-originals-number.md) needed another fix.

## Test

`a_host_that_starts_on_a_copy_of_both_folders_takes_the_seat`.
