# One lying guard cost a client its place in every honest queue

Found by a model that reviewed the client.

## How it showed

With queues of 20 s there was no list after 600 s. The guard promised the list at once, and then sent the one already held.

## Cause

A queued offer was stopped for another's promise. The old list then counted as an honest denial, so the guard was asked again.

## Fix

A queued offer is never stopped for another. A source whose update is older than it said has failed.

## Test

`one_lying_guard_does_not_cost_a_client_its_place_in_an_honest_queue`.

## Cost

If two true updates differ, the start of both may be read.
