# A resumed cache gave the next list in place of the one in use

Found by a model that tested caches on real processes.

## How it showed

A cache that was paused across a cut stored the next document first. For a moment it gave that to new clients, and a proxy kept the reply to the end of the next period.

## Cause

Only the gate guarded against a missing document in use, and the gate opens once. The lifetime was worked out from the target's period alone.

## Fix

A server answers `catching up`, on every path and at `/health`, whenever its newest document shows that the one in use is missing. `Archive::lifetime` lets a proxy keep the next document only as a delta from its parent.

## Test

`a_server_that_has_the_next_list_and_lacks_the_one_in_use_is_catching_up`.
