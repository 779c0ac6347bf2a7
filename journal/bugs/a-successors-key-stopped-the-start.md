# A successor's signing key stopped the next start

Found by a model that tested the operators' runbook on real processes.

## How it showed

The authority exited and blamed its data folder. With an empty one it started as the successor, who had no seat.

## Cause

The key with the highest serial gave the authority its identity.

## Fix

With keys of two identities it is the one that the data folder names. If that names neither, it refuses and names two files.

## Test

`a_successors_signing_key_does_not_change_who_starts` in `crates/authority/tests/network/starts.rs`.
