# Voiding lost the receipts that were given among the void periods

Found by a model that tested the fixes to operators' tools on real processes.

## How it showed

Six authorities ran 20 minutes ahead, and gave receipts to a new relay and a retirement. After the voiding, neither was listed, and `audit receipt` said "not yet due".

## Cause

[The first fix](voiding-lost-acknowledged-uploads.md) set stamped uploads aside only before the document that follows a gap. What was stamped later was dropped once a document listed it, though that document was then voided.

## Fix

No authority can tell that its clock is wrong, so no document is special. Every stamped certificate that a document makes it drop goes to the reserve, and comes back if that document is voided.
A later upload of the same relay replaces an earlier one there.

I had guessed that peers would have to accept the uploads again, since their certificates are dated in void periods. They needn't: a vote's proof may be of any date that isn't too old. Three other things stood in the way.

- Catching up neither named nor took a certificate more than three documents ahead. It now does, if the batch's period is in or beside the void ones.
- An authority that lost its disk among the void periods had recovered only what wasn't final then. It is now lost again after the voiding, and asks six peers.
- A committee that only void documents seated signs certificates that no true document lets anyone check. Such a certificate now counts on the acceptances of the members who stayed: five after one hand-over, four after two.

`audit receipt` looks for the first true document that shows such an upload. Nothing signed says which document was the first after the voiding. So if none shows it, the audit blames the stampers only
once a document is surely later than the receipt, by its height or its period. Until then it says just that.

I considered taking the uploads from the void documents themselves. That needs a new merge and new evidence, and an entry isn't the descriptor that a vote names.

## What else lived only in void documents

| What | Outcome |
|---|---|
| A revocation | [It was lost](voiding-undid-a-revocation.md) |
| A newcomer's catching up | [It still counted](a-newcomer-seated-only-in-void-periods.md) |
| Sanctions, parameters and merge orders | By reading, each vote takes them anew from the operator's files. An order whose periods are all void must be given again |
| A relay's revision | The agent keeps it, and the upload that comes back has it |

## Cost

Each stamped certificate is written a second time, after the document is published. The reserve holds about one certificate for each relay that has uploaded in the last 168 documents. I didn't measure either.
Beside the void periods, a vote's certificate can pass with five acceptances in place of six.

## Tests

The protocol's `voided_uploads.rs`, and `a_receipt_that_was_given_among_void_periods_is_judged_by_the_true_documents`.
`what_it_had_stamped_before_a_long_gap_is_kept_for_168_documents` now has a gap of 14 periods in place of 4, since a certificate enters the reserve only as it is dropped.
