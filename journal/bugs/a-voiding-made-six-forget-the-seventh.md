# A voiding made six forget a seventh that their archive showed

Found by a model that read [the seventh holder's](founders-on-new-hosts-found-the-network-again.md) code. It was shown in the protocol's tests only.

## How it showed

Six upgraded while their newest document was one that was later voided. After the voiding they gave no receipts, though a true document in their archive had a seventh's vote.

## Cause

The `founding` record has one period for each seat, and a voided one is forgotten. The archive was read only if there was no record.

## Fix

It is also read if the record has a void period. Void documents count for nothing there, as before. If nothing more is found, each start reads the archive until the record is next written.

## Test

`a_seventh_that_was_counted_by_a_void_document_is_found_again_in_the_archive`.
