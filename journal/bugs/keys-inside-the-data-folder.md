# The check that `keys` is outside `data_dir` went by spelling

Found by a model that tested the operator's tools on real processes.

## How it showed

`data/keys` was accepted beside `./data`.

## Cause

The paths were compared as they were written.

## Fix

They are compared with links and `..` resolved.

## Test

`keys_inside_the_data_folder_are_refused_however_they_are_spelled` in `crates/authority/tests/files.rs`.
