# No receipts after four lists that each follow a gap

Found by a model that ran the simulator, with `replacements --first 7031`. Receipts now go on for six such lists, and the limit remains after that.

## How it showed

Every other period was missed, four times in a row. All nine authorities were then connected, and refused every upload after 10 s, until two periods in a row were published. Nothing that was acknowledged was lost.

## Cause

It was the cost of [an earlier fix](a-rival-revocation-voided-a-receipt.md). No document has been final since the first gap, so a rival chain could bring a revocation that voids a batch more than four past the last final one. An origin dated each batch with its own height.

## Fix

It now dates a batch no higher than stampers allow. Peers accept one that is up to three below their own height, and a lying origin could always send such a batch. So no rule that guards a receipt has changed.

When that is not enough, the origin refuses at once and names the cause, and no budget is spent.

## Why a limit remains

Let F be the last final height. A rival can revoke a key at F + 1, so only a batch up to F + 4 is sure to keep its certificate. That certificate expires at F + 16, and the chain grows by one with each gap. Dating it higher would let a revocation void a receipt. Letting it live longer would let a revoked key certify uploads for as long, and an old upload bring back a dropped relay. So some number of gaps must stop receipts, while certificates expire by height.

The number is seven because nobody accepts a batch more than three below its own height. Stampers would allow three more. But an authority frees the budget of an upload that found no quorum by that same rule (`ledger/dead_ends.rs`), so a wider one would block a range for longer in every network. [A narrower form was tried](losses-beyond-the-promised-faults.md).

The simulator excuses a refusal only while the newest document is more than seven past the last final one.

## Test

`an_upload_gets_a_receipt_after_four_lists_that_each_follow_a_gap`, the same for six, and those in `gaps.rs`. `an_upload_gets_a_receipt_after_seven_lists_that_each_follow_a_gap` is expected to fail.

## Cost

A certificate that is dated lower expires up to three documents sooner. It has at least nine left.
