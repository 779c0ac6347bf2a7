# Five acceptances could prove an upload beside void periods

Found by a model that reviewed [the fix for void receipts](voiding-loses-receipts-given-among-void-periods.md).

## How it showed

A certificate that was dated in or beside void periods passed on five acceptances, or on four if it was two epochs past a committee that we knew.
If there had been a hand-over, void or true, a liar's vote could so list an upload that most honest authorities had refused, such as one past a prefix's budget.

## Cause

The newcomer of a void hand-over is in no true document, so its acceptance went unchecked. Nothing told such a certificate from a true committee's.

## Fix

Such a certificate carries the hand-overs that seated its committee, and each of those has six approvals. All six acceptances are checked against that committee, by peers and by auditors. The rule of five is gone, and with it the limit of [two hand-overs](three-void-hand-overs-stopped-publication.md).

The hand-overs travel in one more slot of the batch, so every other certificate and all earlier evidence keep their bytes. Stored certificates lack the slot, since release 0.3 couldn't start on it. The record `undone` has the hand-overs, and a start finds the ones that each certificate needs.

Demanding six only once a true committee of that epoch is confirmed would have closed half of it, and could have stopped publication: a holder learns of a confirmation between two documents, when it drops nothing.

## Cost

Approvals don't show that a hand-over took effect. So for a batch that is dated in or beside void periods, the newcomer of a withdrawn hand-over counts among the liars if it lies, as a former member does.
Each such certificate is longer by its hand-overs, and takes six more signature checks for each. I didn't measure that.

## Tests

`a_true_committee_needs_six_acceptances_beside_void_periods` and `a_void_committee_needs_six_acceptances_its_approved_handover_and_a_date_among_the_void_periods`.
The second replaces `such_a_certificate_needs_five_true_members_and_a_date_among_the_void_periods`, which demanded that five pass.
