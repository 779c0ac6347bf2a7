# A merge order that was drafted on an old document was dropped in silence

A model that tested release 0.6 found this.

**How it showed.** After going back a version, operators ordered the newer one with the same `current.txt`. Every command succeeded, the version stayed, and no authority said anything.

**Cause.** An order was dated by the document alone, so it had the date of the one before, and counted as carried out.

**Fix.** A draft is dated after both the document and the present round. `install` checks against the authorities' newest document if its own is no longer in use. Refusing an expired document was rejected, since a faulty version that stops publication leaves no other. An authority raises an alert for an order that counts as carried out while the network has another version, unless it has seen the order in force, and for one whose version it can't run.

**Test.** `an_order_that_is_drafted_on_an_old_document_passes_all_that_can_have_been_carried_out`, `six_approvals_order_a_merge_version_once` and `an_order_that_is_not_carried_raises_an_alert`.

**Cost.** The date now rests on the drafter's clock. A model that tested this fix found that a fast one delayed the order by up to an hour in silence, so `install` refuses an order that begins later than one drafted a skew from that moment (`an_order_from_a_clock_that_is_ahead_is_not_installed`).
