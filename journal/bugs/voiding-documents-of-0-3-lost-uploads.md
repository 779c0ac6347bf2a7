# Voiding documents that release 0.3 had made lost uploads

Found by a model that tested the operator's tools by the manual.

## How it showed

Periods were signed ahead under 0.3. The operators upgraded, and voided them. An upload with a receipt was in the void documents alone, and was never listed again.

## Cause

The fix for voiding rests on a reserve of the certificates that documents made an authority drop. Release 0.3 kept none.

## Fix

It does keep the evidence of its last 48 documents, with a certificate for each upload. The start that first voids a run of periods adds that run's certificates to the reserve.

## Test

`the_start_that_voids_a_document_takes_its_uploads_from_its_evidence`.

The finder proposed a sentence in the manual. My first idea was to read the evidence of every void period at every start. Evidence of future periods stays on the disk until their date, so that would have brought back dropped relays for as long. Uploads from before the last 48 documents of 0.3 exist nowhere, and no fix can restore them.

A model that tested this fix had the clocks go wrong twice, and voided both runs at one restart. Only the later run's uploads came back. The start now also takes each void run that those documents build on, and the test has that case.
