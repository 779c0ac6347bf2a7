# One member kept the network on an old merge quietly

A model found it by reading the code.

## How it showed

The faults of a merge version last until all nine offer the next, or operators order the move. One member that didn't upgrade raised only a notice.

## Cause

The alert had one level, however many had upgraded.

## Fix

It is a warning once a quorum offers the newer version, since those can order the move. A released merge can't change, so its faults stay until then.

## Tests

`one_member_that_keeps_all_on_an_old_merge_version_raises_a_warning`.
