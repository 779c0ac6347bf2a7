# A half-closed sealed request got 16 KiB with no turn

Found by a model that reviewed the public port.

## How it showed

One address drew 14,400 kB/s from a cache of 1,250.

## Cause

The test for a hang-up sends one byte, but takes a whole sealed record for it. The rest of the record then went unpaced.

## Fix

The rest of the record waits for a turn.

## Test

`sealed_replies_to_peers_that_close_their_side_go_no_faster_than_the_capacity`.
