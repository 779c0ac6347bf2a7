# A killed server kept its half-written documents

Found by a model that tested the last fixes on real processes.

## How it showed

After a kill in mid-write, the draft stayed through every restart.

## Cause

One fix narrowed the names that the archive clears away, and another gave drafts a new ending. The test planted the old name by hand, so it passed.

## Fix

The archive knows both forms.

## Test

`the_draft_that_a_kill_leaves_today_is_cleared_away`, which makes a real draft.
