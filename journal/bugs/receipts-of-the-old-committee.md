# The old committee gave receipts that the new one never kept

Found by a model that reviewed the code of uploads and durability.

## How it showed

Three members and the leaver were cut off before the releases reached them. With two liars they gave a receipt a period after the newcomer had caught up, and no document showed the upload.

## Cause

The newcomer caught up from five peers, which could leave four honest members of the old committee still stamping.

## Fix

A newcomer needs [six peers](a-newcomer-undid-final-documents.md), and each answers only once it has left the old committee. Four of them are honest, so only three honest stampers are left. The releases are stored, so a restart doesn't take a member back.

## Test

`a_committee_that_has_handed_over_gives_no_receipt_that_the_next_does_not_keep`, with and without a sixth peer for the newcomer.

A trial had pledged members stop stamping. That would have stopped receipts for a period before each hand-over, and isn't needed.
