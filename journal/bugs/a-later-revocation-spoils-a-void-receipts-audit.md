# A later revocation made the audit call a void receipt bad

Found by a model that tested the fixes on real processes.

## How it showed

A stamper revoked its key two documents after a receipt, among periods that were then voided. The upload was listed, and `audit receipt` said that the stamps weren't good. Release 0.3 does the same.

## Cause

The receipt's height counts void documents, and the true chain records the revocation at a lower height, so it seemed to have come first.

## Fix

The audit takes the batch for no higher than [the voiding](a-void-certificate-revived-a-relay.md), nor than the first true document that shows the upload. The second also holds under merge version 3, and once the `voided` line has gone.

## Cost

Stamps of a key that was revoked among the void periods pass even if they came after the revocation. No true document can tell.

## Test

`a_void_receipt_stays_good_when_a_stamper_revokes_its_key_after_it`.
