# Release 0.2 does not start once a later one has taken an upload

Overtaken: [upgrades go one way](upgrades-go-one-way.md).

Found by a model that tested the operator's procedures on real processes.

## How it showed

Nine authorities upgraded from 0.2, acknowledged one upload, and went back before the next document. All nine exited at the start.

## Cause

Since 0.3, certificates are stored without the relays' signatures, under the keys that 0.2 reads. Peers strip those signatures before they pass a certificate on.

## Fix

It is not fixed. Release 0.2 can list an upload only with its relay's signature, which five of the six stampers never see. Under other keys 0.2 would start, and silently break the receipts. Giving no receipts until the first new document would need a rule that serves only an old program, and catching up stores such certificates too. [The manual](../../docs/upgrading.md#going-back) has a procedure that loses nothing, which was played with 0.1 and 0.2.

## Test

Only processes of both releases can show it, so it is a script that is expected to fail.
