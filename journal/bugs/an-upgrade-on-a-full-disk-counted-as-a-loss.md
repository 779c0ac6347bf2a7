# A restart after an upgrade on a full disk counted as a loss

Found by a model that tested the fixes to copied folders on real processes.

## How it showed

Three authorities were down, and six upgraded from release 0.3. One had no room for its new `records.redb`. Its operator stopped it, made room and started it. It took its folders for a copy, and nothing was published until a seventh returned.

## Cause

[An earlier fix](a-standbys-journal-vouched-for-a-copy.md) needs the journal and the data folder to name the same run where there is no marker, and release 0.3 leaves none. The journal is written first. That fix took the gap for an instant, but on a full disk it lasts for the whole run.

## Fix

With its new run, the journal stores the run that the data folder had, unless that folder is a copy. The next start accepts either. The record is removed once the data folder names the new run, and before anything is said. If it stayed, a standby would believe a later copy of the same run's folders.

## Test

`starts_on_a_full_disk_after_an_upgrade_make_no_copy`, and `no_start_makes_a_standbys_journal_vouch_for_a_later_copy_of_the_same_run`.

## Cost

Each start writes once more to the journal, which is in memory.
