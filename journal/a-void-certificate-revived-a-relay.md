# A certificate from void periods brought back a relay that had left

Found by a model that tested the fixes to voiding on real processes.

## How it showed

A relay uploaded after 22 void documents, and one stamper stayed down through the voiding. The relay was listed, left with revision 2, and was dropped. When that stamper returned, revision 1 was listed again.

## Cause

A certificate lasts 12 documents and an idle entry 24, which is what keeps a dropped relay out. This certificate's height counted the void documents, so it lasted 34.

## Fix

An authority that holds such a certificate *redates* it: its own votes name it for 12 documents from the true one that it then has. The height is stored, so a restart doesn't renew it.
If it missed the last true documents, it takes the batch's height less the void periods before the batch, where that is more. It stamps no redated batch anew.

In catching up, a peer names the height that it counts from, and what has expired by that is not recovered. Otherwise one that is still behind would hand the certificate on with a new life.
Whether it holds what a peer names is judged by the signed date. My first version compared the two counted heights, and by reading it would never have caught up with a peer whose height was later.

## What stays open

A peer's vote is still judged by the signed height, so a liar can name such a certificate after its relay was dropped. That takes an upload that came after more than about ten void documents.
I worked through three rules against that, and built none of them.

| Rule | Why not |
|---|---|
| All count from the batch's height less the void periods before it | A gap among the void documents, or a range that was declared too widely, then loses receipts |
| Each refuses what it has itself seen expire | One that lost its disk can't know that, recovers the certificate from a liar, and has its votes refused. With three such, publication stops |
| It counts only just after a gap | Each later outage opens the way again |

What would do is a signed statement of the height at which the voiding took effect, in the documents or in the network file. Either changes a released format.

## Cost

One small record, `redated-`, for each such batch. An authority that missed more than 12 of the last true documents, where as many void periods had no document, lets the certificate go too soon, and the receipt then rests on the other stampers.

## Tests

`a_certificate_from_void_periods_brings_back_no_relay_that_has_left` and `it_catches_up_with_peers_that_count_a_void_certificate_from_a_later_document`.
`a_liar_brings_back_no_relay_with_a_certificate_from_void_periods` is expected to fail.
