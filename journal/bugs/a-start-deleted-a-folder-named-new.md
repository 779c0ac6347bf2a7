# Each start deleted a folder named `new`

Found by a model that tested the fixes to operators' tools on real processes.

## How it showed

An operator's `data/new/notes.txt` was gone after a plain start. Release 0.3 didn't do that.

## Cause

The fix for failed syncs writes the records anew in a scratch folder, and cleared one with an everyday name.

## Fix

The folder is named `.lanternway-draft`.

## Test

`an_operators_folder_beside_the_records_is_left_alone`.
