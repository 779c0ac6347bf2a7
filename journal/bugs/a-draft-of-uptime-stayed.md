# A kill left a draft of `uptime` for good

Found by a model that tested the fixes on real processes.

## How it showed

An authority that was killed while it wrote `uptime` left a hidden file in its data folder, and no later start removed it.

## Cause

Only the archive and the client cleared drafts away, each with its own idea of a draft's name.

## Fix

`Draft::remove_all` knows the name, and whoever takes the lock on a folder calls it: an authority for its three folders, the archive, and a relay's agent. The agent's folder had the same fault.

## Test

`a_draft_that_a_kill_left_in_the_data_folder_is_cleared_away`, `a_draft_that_a_kill_left_is_cleared_away` and `only_drafts_are_cleared_away`.
`an_authority_exits_when_its_runtime_folder_is_emptied_and_its_next_start_clears_drafts_away` plays it on real processes.
