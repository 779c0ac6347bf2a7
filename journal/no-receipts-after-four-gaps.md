# No receipts after four lists that each follow a gap

Found by a model that ran the simulator, with `replacements --first 7031`. It is open.

## How it shows

Every other period is missed, four times in a row. All nine authorities are then connected, and refuse every upload after 10 s, until two periods in a row are published. Nothing that was acknowledged is lost.

## Cause

It is the cost of [an earlier fix](a-rival-revocation-voided-a-receipt.md). No document has been final since the first gap, so a rival chain could bring a revocation that voids a new certificate.

## Fix

None was tried. An origin could date its batches up to three documents lower, which would allow seven gaps. So this limit is not shown to be the least, and the simulator doesn't excuse it. A soak fails `UploadSucceeds` on such a seed.

## Test

`an_upload_gets_a_receipt_after_four_lists_that_each_follow_a_gap` is expected to fail. Its control, with three gaps, passes.
