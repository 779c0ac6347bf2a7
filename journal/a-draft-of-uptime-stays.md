# A kill leaves a draft of `uptime` for good (open)

Found by a model that tested the last small fixes on real processes.

## How it showed

The half-written file was still there after a restart. Release 0.3 does the same.

## Cause

Only the archive clears drafts away at the start.

## Fix

None has been tried.

## Test

`reproductions/scripts/uptime_draft_stays.py`, which is expected to fail.
