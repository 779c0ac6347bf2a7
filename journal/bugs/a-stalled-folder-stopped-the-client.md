# A stalled state folder stopped the whole client

Overtaken: [a later entry](a-list-does-not-wait-for-a-stalled-folder.md) fixes what this one leaves open.

Found by a model that tested the fixes to the client and the agent.

## How it showed

The state folder's disk was frozen between the fetch and the top. `follow` didn't switch to the list that it had stored, left an expired list in `--out`, and a relay's agent answered no probes.

## Cause

The [fix for a dormant app](a-dormant-app-went-back.md) stored each switch on the caller's thread, with no limit.

## Fix

That save runs on a thread of its own, and the caller waits for four seconds at most. If the disk stalls for longer and the program is then killed, a clock that is set back can bring the earlier list back, as after any failed write.

## Test

`a_state_folder_that_stalls_does_not_keep_the_next_list_from_use`.

## What remains

A model that tested this fix reran the finder's script, which still fails. The agent keeps `Running`, and the expired `--out` is removed. But the switch is late by that wait. And no list that is fetched during the stall comes into use, since a list is stored before it is used.

`a_state_folder_that_stalls_does_not_keep_a_later_list_from_use` shows the second, and is expected to fail. A fix was not attempted. It would have to draw and use path guards while the stalled save holds the folder, and keep that save from showing its older lists when it ends.
