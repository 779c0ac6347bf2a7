# Authorities that had caught up gave a revision a second receipt

Two models found it, each testing real processes.

Three authorities missed some uploads, and three others then came back from backups. All had caught up, yet six of them accepted another descriptor of the same revision.
The merge lists the smaller digest, so one receipt was broken, and `audit receipt` called both honoured. A retired key got a receipt in the same way.

The ledger copied what the authority held only at the start and at each document. A certificate that came between only marked an upload that it already knew.
Now every checked certificate takes its revision at once, in `uploads/revisions.rs`. The audit compares the descriptor when the revisions are equal.

The report proposed to add such uploads to the list of those that wait. That list also says what has been paid for, so an authority whose probe ended after the
certificate came would have accepted the upload unpaid. Revisions are therefore kept apart from charges.

The tests are `what_it_recovers_as_it_catches_up_is_taken_at_once`, `a_revision_that_others_certified_is_taken_at_once_and_goes_before_our_own_acceptance` and
`another_descriptor_of_the_same_revision_honours_no_receipt`. It costs about 100 bytes of memory for each upload of the last 12 documents.
