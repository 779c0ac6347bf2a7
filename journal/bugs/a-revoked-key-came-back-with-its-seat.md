# A revoked key counted again when its authority got a seat back

Found by a model that tested the operators' tools on real processes.

## How it showed

An authority revoked a stolen key, handed its seat to a stand-in, and later took it back. Every document then had the thief's vote and signature.

## Cause

The merge dropped a seat's record when its identity changed, and nothing kept revocations by identity.

## Fix

The record stays as a `former-key` line, and is a `key` line again in the first document after the return, so every verifier honours it. It takes [merge version 4](merge-version-4.md).

## Test

`a_revocation_leaves_the_seat_with_its_identity_and_comes_back_with_it`. The cost is one header line for each authority that has left with a revoked key.
