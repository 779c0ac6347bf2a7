# Lowering the cap on weights did nothing

Found by a model that tested the operators' runbook on real processes.

## How it showed

A relay kept its own figure of 9,000 after all nine had set `max_unmeasured_weight = 500`.

## Cause

The same as when [a lower cap freed relays from their share](a-lower-cap-freed-relays-from-their-share.md).

## Fix

See there.

## Test

The same.
