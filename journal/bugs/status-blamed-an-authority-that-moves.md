# `status` blamed an authority at an address that wasn't its own

Found by a model that tested the operator's commands on real processes.

## How it showed

A healthy authority "gave no status" while a change of its address was pending, and after it.

## Cause

Failures were matched to seats by identity, and every past or coming address had that identity.

## Fix

Only the URL in the committee of the newest document is expected to answer.

## Test

`an_authority_that_moves_is_expected_only_where_it_sits` in `crates/lanternway/tests/commands/accounts.rs`.
