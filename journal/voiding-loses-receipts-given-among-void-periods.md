# Voiding loses the receipts that were given among the void periods (open)

Found by a model that tested the fixes to operators' tools on real processes.

## How it showed

Six authorities ran 20 minutes ahead, and gave receipts to a new relay and a retirement. After the voiding, neither was listed, and `audit receipt` said "not yet due".

## Cause

Stamped uploads are set aside only before the document that follows a gap. What is stamped later is dropped once a document lists it, though that document is then voided.

## Fix

None has been tried. Those certificates are dated in void periods, so keeping them is not enough: peers would have to accept them again. It needs clocks that are ahead by more than three periods, and by reading by less than the two hours that a descriptor's date may be off.

## Test

`reproductions/scripts/void_receipts.py`, which is expected to fail.
