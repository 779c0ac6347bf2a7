# An emptied data folder silenced an authority

Found by a model that tested the fixes to operators' tools on real processes.

## How it showed

After `rm -r data/*` under a running authority, it said for ever that its disk refused writes.

## Cause

The fix for removed folders looked only at the three top ones, and the archive makes its own only at the start.

## Fix

The authority also exits when the archive's folder is gone. The manual no longer says that it exits without its key folder: it raises alerts and goes on.

## Test

`reproductions/scripts/emptied.py`, since only a process can exit.
