# A later revocation makes the audit call a void receipt bad

Found by a model that tested the fixes on real processes.

## How it showed

A stamper revoked its key two documents after a receipt, among periods that were then voided. The upload was listed, and `audit receipt` said that the stamps weren't good. Release 0.3 does the same.

## Cause

By reading: the receipt's height counts void documents, and the true chain records the revocation at a lower height, so it seems to have come first.

## Fix

None was tried. It is open.

## Test

`audit_after_a_void_revocation.py`, which is expected to fail.
