# An authority with one link was healthy and in no vote

Found by a model that tested the whole cluster under load.

## How it showed

It copied each document from its one peer, and `/health` gave 200.

## Cause

The check looked at neither the links nor the votes.

## Fix

It gives 503 while too few peers are linked for a quorum and the newest document lacks its vote.

## Test

`an_authority_that_reaches_too_few_peers_to_vote_is_unhealthy` in `crates/authority/src/monitoring/tests/present.rs`.
