# Five acceptances can prove an upload beside void periods

Found by a model that reviewed [the fix for void receipts](voiding-loses-receipts-given-among-void-periods.md). It is open.

## How it shows

A certificate that is dated in or beside void periods, and is of a later epoch than a committee that we know, passes on five of that committee's acceptances, or on four if it is two epochs later.
An honest authority accepts only batches of its own epoch, so liars gain only if there was a hand-over, void or true, and honest members accepted a batch of that date in its epoch.
Two liars then need three honest acceptances in place of four, or two if they have the leaver's key. So a liar's vote can list an upload that most honest authorities refused, such as one past a prefix's budget.

A network whose file has no void periods never applies the rule.

## Why it is open

The newcomer of a void hand-over is in no true document, so its acceptance can't be checked, and without the rule its committee's receipts are lost.
Demanding six once a true committee of that epoch is confirmed would close the case of a true hand-over only. It could also stop publication, since a holder of a void certificate learns of that confirmation between two documents, when it drops nothing.
The whole fix is for such a certificate to carry its hand-overs, which six approvals prove. That changes the format of evidence, and I didn't try it.

## Tests

`a_network_that_was_never_voided_takes_no_certificate_with_fewer_than_six_acceptances` passes. `a_true_committee_needs_six_acceptances_beside_void_periods` is expected to fail.
