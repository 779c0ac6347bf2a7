# `--leave` is refused after a failed return (open)

Found by a model that checked every promise on real processes.

## How it showed

A relay left, and its agent ran again in an outage and got no receipt. From then on `--leave` exited with 1, though the relay was listed as leaving. Release 0.3 does the same.

## Cause

By the tester's reading, the failed return uses up a revision, and the ledger waives the probe only if the last known descriptor is active.

## Fix

None has been tried.

## Test

`reproductions/scripts/leave_after_a_failed_return.py`, which is expected to fail.
