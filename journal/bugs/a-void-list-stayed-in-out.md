# A void list stayed in `--out`

Found by a model that tested the core against every promise.

## How it showed

A client with the new network file had no list, and left the void one in `--out`. During its own period it looked current.

## Cause

Only the list's expiry was looked at.

## Fix

A void list counts as expired.

## Test

`a_void_list_is_taken_out_of_the_file_by_fetch_and_by_follow`.
