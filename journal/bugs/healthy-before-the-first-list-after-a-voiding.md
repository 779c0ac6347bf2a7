# `/health` gave 200 just before the first list after a voiding

Found by a model that tested the last small fixes on real processes.

## How it showed

Late in the last void period, `/health` gave 200 and `/v1/document` 404. Release 0.3 does the same.

## Cause

[My fix](healthy-with-an-expired-list.md) judges the newest list, which is then signed and not yet valid. It should judge the one in use.

## Fix

`/health` judges the list in use, which is the newest or its parent. So it also gives 503 between the signing and the start of the first list after a long outage. It costs nothing.

## Test

`it_is_not_healthy_once_its_last_list_expires_among_void_periods`.
