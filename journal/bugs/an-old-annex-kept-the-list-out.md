# An outdated annex kept the next list out of `--out`

Found by a model that tested the fixes to the client and the agent.

## How it showed

On a disk with room for two lists, but not for an annex too, `follow --annex` exited at its second list.

## Cause

The list's draft was written before the annex was removed, which had to go anyway.

## Fix

If the draft can't be written, the outdated annex is removed, and the draft is tried once more.

## Test

`an_outdated_annex_gives_up_its_room_to_the_next_list`.
