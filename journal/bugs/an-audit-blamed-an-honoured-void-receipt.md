# An audit blamed the stampers of a void receipt that was honoured

Found by a model that tested the fixes to voiding on real processes.

## How it showed

A relay was listed after a voiding, was dropped, and returned once the void periods had passed. `audit receipt` on its first receipt then said "was not honoured".

## Cause

The search for the first document that shows the upload stopped at the start of the latest run of them.

## Fix

It goes on until the documents are older than the upload. If one on the way is no longer to be had, it blames nobody, and says that the receipt is too old to check.

## Cost

It fetches more documents for a relay that has returned.

## Test

`a_void_receipt_stays_honoured_when_its_relay_is_dropped_and_returns`.
