# A dormant app went back to an earlier list

Found by a model that tested agents and running clients.

## How it showed

An app held the next list, went dormant, used that list after the top, and closed. With the clock set back by six seconds, the next start gave the earlier list.

## Cause

The switch was made in memory, and only a client that was awake stored it. Even that one did so a moment after the app could have used the list.

## Fix

`directory` stores a switch before it gives the new list. Saving at the close would have missed a kill.

## Test

`a_list_that_a_dormant_client_has_used_is_not_left_for_the_one_before`.

## Cost

One call of `directory` in each period may wait for the state folder: up to three seconds if a paused client has its lock, and [four if the disk stalls](a-stalled-folder-stopped-the-client.md).
