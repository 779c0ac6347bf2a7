# A certificate from void periods brought back a relay that had left

Found by a model that tested the fixes to voiding on real processes.

## How it showed

A relay uploaded after 22 void documents, and one stamper stayed down through the voiding. The relay was listed, left with revision 2, and was dropped. When that stamper returned, revision 1 was listed again.
A liar could do the same at will.

## Cause

A certificate lasts 12 documents and an idle entry 24, which is what keeps a dropped relay out. This certificate's height counted the void documents, so it lasted 34.

## Fix

Votes name the void periods of their voter's network file. Once a majority does, the document has a line `voided FIRST LAST HEIGHT`, with the height at which that first happened.
A batch that is dated in or beside those periods counts as made at that height, for its life and for revocations. Authorities and auditors read that from the vote's parent, so they judge alike whatever file they have.

Twelve documents are enough. Every quorum after the voiding has an honest holder, so the first true document lists all that had a receipt.

When the true time reaches the void periods, a new batch has the same period as a void one, and may have the same height. Nothing tells them apart, so such a batch is stamped only within six documents of the voiding.
A batch that is higher than the void documents can have been is surely new, and has its own life.

## What was tried

My first fix had each authority store the height at which it first held such a certificate, and stop naming it 12 documents later. That stopped no liar, needed three more rules for catching up, and let an authority that was far behind drop a certificate too soon. It is gone.
I worked through these too, and built none of them.

| Rule | Why not |
|---|---|
| All count from the batch's height less the void periods before it | A gap among the void documents, or a range that was declared too widely, then loses receipts |
| Each refuses what it has itself seen expire | One that lost its disk can't know that, recovers the certificate from a liar, and has its votes refused. With three such, publication stops |
| It counts only just after a gap | Each later outage opens the way again |
| The merge reads the network file | Operators restart one by one, and would merge different documents meanwhile |
| The network file has the height | Every client of 0.3 would refuse the file |
| Acceptances sign the void periods, as releases do | It needs no pause, but release 0.3 couldn't check those certificates, and each would be tried under every earlier file |

## Cost

- With `n` void periods, no receipts are given while the chain is between 7 and `n + 6` documents past the voiding and the period is in the void ones, up to 3 before them or up to 4 after. A relay gets 503, and tries again.
- The line is in each document until 17 periods after the void ones, and a vote has a few bytes more.
- Merge version 3 has no such line, so there the fault stays, as in release 0.3.

## Tests

`a_certificate_from_void_periods_brings_back_no_relay_that_has_left`, `a_liar_brings_back_no_relay_with_a_certificate_from_void_periods`, all of `voided_uploads/dates.rs`,
and `void_periods_are_recorded_while_a_majority_names_them_with_the_height_of_the_first_time`.
