# An authority was healthy with an expired list, among void periods

Found by a model that tested the fixes to operators' tools on real processes.

## How it showed

With more than three void periods, `/v1/document` gave 404 and `/health` gave 200. Release 0.3 didn't do that.

## Cause

The fix that stopped blaming an authority for a void period didn't look at the last list's expiry.

## Fix

`/health` gives 503 once that list has expired.

## Test

`it_is_not_healthy_once_its_last_list_expires_among_void_periods`.
