# Voiding periods lost acknowledged uploads

Found by a model that tested the operator's commands on real processes.

## How it showed

Three uploads got receipts. Six authorities then signed a document an hour ahead, and the operators voided it by the manual. None of the three was ever listed, and a key that was retired for good stayed `Running`.

## Cause

The future document made every authority drop its certificates, as expired. Nothing brought them back when the list went on from before it.

## Fix

Before an authority publishes a document more than two periods past its last, it copies its stamped certificates into a reserve (`uploads/reserve.rs`). A start with that period void takes them back. The reserve goes after 168 documents. That [wasn't enough](voiding-loses-receipts-given-among-void-periods.md).

## Test

`what_it_had_stamped_before_a_void_document_is_in_its_next_vote`.

I first thought of judging each certificate by its own date. A lying origin chooses those dates, and could have had all its uploads kept for 168 documents.
