# An emptied runtime folder goes unnoticed (open)

Found by a model that tested the last small fixes on real processes.

## How it showed

After `rm -r run/*` the authority stayed healthy with no journal, and its next restart in a round sat that round out. Release 0.3 does the same.

## Cause

Writes to the open file go on succeeding, and a missing folder is looked for only after a write fails.

## Fix

None has been tried.

## Test

`reproductions/scripts/emptied_runtime.py`, which is expected to fail.
