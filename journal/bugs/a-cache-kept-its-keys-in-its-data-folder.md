# A cache accepted `keys` inside `data_dir`

A model that tested the operator's tools left this as a lead, and another showed it.

## How it showed

The manual says that `data_dir` may be deleted. Such a cache then lost its identity and its sealing key, which the network file names if it is a fallback.

## Cause

Only the authority had [the check](keys-inside-the-data-folder.md).

## Fix

Both use one check. A cache with such a configuration does not start until its keys are moved.

## Test

`keys_inside_the_data_folder_are_refused` in `crates/cache/tests/daemon/starting.rs`.
