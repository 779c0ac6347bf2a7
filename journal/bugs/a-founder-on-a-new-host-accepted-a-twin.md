# A founder on a new host accepted a twin

**Found by** the model that had [acceptances handed on](lost-disks-forgot-acceptances.md), by reasoning. Another played it in virtual time.

**How it showed.** Before the first list, four honest founders and two liars accept an upload. One of the four loses both folders, and accepts its twin with the other three and the liars. The twin got a receipt, though the liars could have the first listed.

**Cause.** That founder can't know that it is lost, so it inherits nothing. A first receipt has seven holders, which include one that accepted the first upload, but a holder didn't look at what it had accepted.

**Fix.** Until seven seats have had a document, an authority that knows a twin of an upload stores its certificate, but neither stamps nor backs it. Asking for seven acceptances would have kept six founders from listing anything.

**Cost.** In that time, a batch gets no receipts if fewer than seven know no twin of any of its uploads. They are listed all the same, and their relays try again.

**Test.** `a_founder_on_a_new_host_helps_no_twin_to_a_receipt` failed before.

## What a tester then found

A model showed on real processes that a stranger can cause that cost at will. With twins of 100 keys, 101 and 96 of 150 other uploads got 503, and every agent had its receipt within 12 s. The fix stays, since the old fault lost data.
A stamp covers a whole batch, so sparing the others would take a second selection, which wasn't built. `twins_cost_no_other_relay_its_receipt_in_the_founding` is expected to fail.

It also read that such a batch wasn't charged to its origin's share. It now is, but no test shows that.
