# A newcomer forgot its operator's `go-on`

Found by a model that tested the last fixes on real processes.

## How it showed

The order was given before the newcomer was seated, and exited with 0. With its leaver dead and three others down, nothing was published until it was given again.

## Cause

Fetching ahead, which was new, replaced the state of catching up without carrying the order over.

## Fix

One function replaces that state, and carries the order.

## Test

`reproductions/scripts/newcomer_keeps_go_on.py`. It has no test in the protocol's rig yet.
