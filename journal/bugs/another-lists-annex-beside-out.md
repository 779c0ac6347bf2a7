# Another list's annex lay beside `--out`

Found by a model that tested the client and its libraries on real processes, and by a model that tested the whole cluster under load.

## How it showed

It stayed for 20 s for each silent server, and a late annex was written beside a newer list.

## Cause

The old annex was removed only after every server had failed.

## Fix

It is removed before the list is replaced. An annex is written only if its list is still in the file.

## Test

`another_lists_annex_goes_before_the_new_list_comes`.

## Cost

There is no annex between a new list and the arrival of its own.
