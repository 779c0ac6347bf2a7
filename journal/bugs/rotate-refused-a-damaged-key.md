# `keys rotate` refused a folder whose only key was damaged

Found by a model that tested the operators' runbook on real processes.

## How it showed

The manual's cure for a damaged signing key failed on that very file.

## Cause

The search for earlier keys passed its error on.

## Fix

It warns and goes on, with all of the identity's readable keys. A successor's key beside them no longer stops it either.

## Test

`a_key_is_renewed_beside_a_damaged_one_or_a_successors` in `crates/lanternway/tests/commands/keys.rs`.
