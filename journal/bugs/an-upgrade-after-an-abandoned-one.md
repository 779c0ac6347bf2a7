# An upgrade from 0.1 after an abandoned one lost receipts

Found by a model that tested the operator's procedures on real processes.

## How it showed

Nine authorities upgraded, went back to 0.1, took uploads, and upgraded again. All set their records aside as damaged.

## Cause

The first upgrade added a checksum, which 0.1 left as it was while it changed the records.

## Fix

A table also says in which run its checksum was written. If a later run has left the checksum untouched, that was 0.1, and the file is read as one of that release. It has a table of its own, since 0.3 must still read the checksum.

## Test

`what_release_0_1_wrote_after_this_one_is_no_damage_but_a_later_releases_wrong_checksum_is`.
