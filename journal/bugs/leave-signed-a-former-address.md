# `--leave` signed a former address

A tester, a model, found this on real processes.

A relay reached revision 3, was dropped, and returned at another address as revision 1. `--leave` from its former folder signed the old address, and all nine refused that for an unanswered probe.

The command took the folder's descriptor for the newer one because its revision was higher, though revisions begin again after a drop. It now prefers the listed entry if the folder's descriptor is more than 12 periods older than the list. A drop takes 24 documents.

The test is `a_higher_revision_from_before_a_drop_does_not_replace_the_listed_address`, which failed before the fix.

## What a tester then found

The fix took a descriptor's date for its age. A relay whose clock was over 12 periods slow, and that left just after a move, signed its old address and was refused.
The age now comes from the period of the stored receipt, which no relay's clock affects. The date counts only if the receipt is gone or its period is void.

The test is `a_slow_relay_that_has_just_moved_leaves_from_its_new_address`, which failed before.

## Since revisions are times

With a slow clock and no receipt in the folder, the fix above still signed the old address. A revision is now [the authorities' time](../design/asking-the-authorities-for-the-time.md), so the folder's descriptor is the newer one exactly if its revision is a time and the higher. Dates and receipts play no part.

The test is `a_slow_relay_whose_move_has_no_receipt_leaves_from_its_new_address`, which was expected to fail until then. It replaces the two above.
