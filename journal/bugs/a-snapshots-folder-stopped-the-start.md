# A `.snapshots` folder stopped a cache

Found by a model that tested the operators' tools.

## How it showed

A cache didn't start beside a `.snapshots` folder, and deleted any file with such a name.

## Cause

Every hidden name that contained `.snapshot` was taken for a write that had been cut short.

## Fix

Only names of the form that a write leaves are removed, and a failure to remove one is only logged.

## Test

`what_others_keep_in_the_folder_is_left_alone`.
