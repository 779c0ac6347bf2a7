# A restored signing key expired with no warning

Found by a model that tested the operators' runbook on real processes.

## How it showed

An authority signed with a key that had two hours left, and `status` said 365 days.

## Cause

Peers went by the `key` line, which keeps the highest serial ever seen. The authority's own alert wasn't marked as its own, and the example rule took the latest of all expiries.

## Fix

Peers go by the key in the seat's newest signature. The alert is marked, and the rule takes the earliest.

## Test

`a_peers_key_is_the_one_that_it_signs_with` in `crates/authority/src/monitoring/tests/present.rs`.
