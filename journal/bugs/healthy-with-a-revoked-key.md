# `/health` gave 200 while the only key was revoked

Found by a model that tested the operators' runbook on real processes.

## How it showed

The authority couldn't vote, and was healthy until a period began without a document.

## Cause

The check asked only whether the key covered the period.

## Fix

It also asks whether the documents have revoked it.

## Test

`an_authority_whose_keys_are_all_revoked_is_unhealthy` in `crates/authority/src/monitoring/tests/present.rs`.
