# One start kept release 0.1 from starting again

Overtaken: [upgrades go one way](upgrades-go-one-way.md).

Found by a model that tested the operator's procedures on real processes.

## How it showed

In a network that had had a hand-over, an authority ran the new release for a moment. Release 0.1 then couldn't read its pledge.

## Cause

Each start gave old pledges a checksum.

## Fix

That now waits for the first document that 0.1 can't read either.

## Test

`a_pledge_without_a_checksum_is_read_and_given_one_once_there_is_no_way_back`.
