# A revoked key still blamed the peer port

Found by a model that tested the operator's tools on real processes.

## How it showed

An authority that was restored with a revoked key was told so, and was also told to check its firewall.

## Cause

The first fix added the true cause, and left the check of the port as it was. Peers don't answer a revoked key, which looks like a closed port.

## Fix

The port isn't judged while peers refuse the key.

## Test

`a_revoked_key_is_not_taken_for_a_closed_port`.
