# A restored authority was never told that its key was revoked

Found by a model that tested the operator's manual on real processes.

## How it showed

An authority was restored from a snapshot of before it revoked its key. It said that it was catching up, for good, and its log had only "Broken pipe".

## Cause

It could learn of the revocation only from a document, and its peers refused its links with an alert that named no cause.

## Fix

Peers refuse a revoked or expired key with TLS's own alerts for those. The dialler reads the alert even if a write fails first, and logs it. Once three peers have said that its key is revoked, `/health` and `status` say so. Only a connection that it dialled counts, since only there has the peer proved its key by then.

## Test

`an_authority_learns_from_three_peers_that_its_key_is_revoked_and_not_from_two`.
