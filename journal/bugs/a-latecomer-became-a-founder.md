# A latecomer became a guard when a test relay was dropped

Found by a model that tested the operators' runbook on real processes.

## How it showed

In a real network, a relay that came at document 20 was a guard in document 28.

## Cause

The same as when [the founding opened again](the-founding-opened-again.md).

## Fix

See there.

## Test

The same.
