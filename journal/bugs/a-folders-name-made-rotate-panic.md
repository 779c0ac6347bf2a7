# A folder's name made `keys rotate` panic

Found by a model that read the code while it tested the operators' runbook.

## How it showed

With a name that isn't UTF-8 it would panic after writing the key.

## Cause

The path went into the JSON report as it was.

## Fix

The report has a readable form of it.

## Test

`a_key_is_renewed_into_a_folder_whose_name_is_not_utf8` in `crates/lanternway/tests/commands/keys.rs`.
