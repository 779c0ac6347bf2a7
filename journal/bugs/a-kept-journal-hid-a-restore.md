# A kept journal hid a restore of both folders

Found by a model that tested the fix for lost disks on real processes.

## How it showed

Three authorities had their key and data folders put back from a backup, with no reboot. None noticed. They built on an old document with three that lagged, and two final documents and a receipt were lost.

## Cause

Peers show an authority its last vote, and the journal knew that vote. So the authority took it that it had forgotten nothing. I had seen this case, and wrongly left it to the marker, which goes back with the keys.

## Fix

The journal has a copy of the marker. That also shows a restore to after the last vote, unless there is a reboot too.

## Test

`the_journal_exposes_a_restore_of_both_folders_even_within_the_period`.
