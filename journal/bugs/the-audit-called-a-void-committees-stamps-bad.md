# The audit called a void committee's stamps bad

A model that tested the fixes suggested it, and a test showed it.

## How it showed

Between a voiding and the first true document, `audit receipt` said of a void committee's receipt that its "stamps are not good".

## Cause

No true document records that committee, and the audit allowed for that only once a document showed the upload.

## Fix

It says that the receipt can't be checked, and when to try again. It still fails, since anyone can make up a receipt of an unknown committee.

## Test

`a_void_committees_receipt_that_no_document_shows_is_called_neither_good_nor_bad`.
