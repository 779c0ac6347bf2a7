# `/health` gives 200 just before the first list after a voiding (open)

Found by a model that tested the last small fixes on real processes.

## How it showed

Late in the last void period, `/health` gave 200 and `/v1/document` 404. Release 0.3 does the same.

## Cause

[My fix](healthy-with-an-expired-list.md) judges the newest list, which is then signed and not yet valid. It should judge the one in use.

## Fix

None has been tried.

## Test

`reproductions/scripts/healthy_before_the_first_list_after_void.py`, which is expected to fail.
