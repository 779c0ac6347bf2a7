# An old descriptor brought back a relay that had left

**Found by** a tester, a model, that checked a record of real processes under faults.

**How it showed.** A relay left by revision 2 and was dropped, while its agent ran on. Two authorities woke from a pause of 31 periods, and it was listed again with revision 1. That happened once, and the tester could not repeat it. I took it that a paused authority still had the first upload unread, but no record shows that. Posting the old descriptor again has the same effect every time.

**Cause.** A dropped key may begin its revisions again, so authorities forgot it. A descriptor's date is good for two hours, which outlasts the 24 lists of a farewell if a period is under five minutes. An hourly network never had the fault.

**Fix.** An authority keeps the date of a dropped entry for those two hours, and refuses a lower revision that was signed before it. An agent with a slow clock then signs above the revision named.
It doesn't store which dates are those of dropped entries. I considered doing without that mark, but a farewell that got no receipt could then bar an upload that has one. So the fault remains where six have restarted since the drop.

**Test.** `a_descriptor_from_before_a_farewell_brings_no_dropped_relay_back` failed before the fix. The test after it is expected to fail.

## What a tester then found

A second model repeated the fault with paused authorities. My first version kept the whole choice of a dropped entry, which also barred a higher revision with an earlier date. So an agent of 0.5 with a slow clock couldn't return.
The dates of dropped entries now have a table of their own, and `a_dropped_relay_with_a_slow_clock_returns_by_a_higher_revision` tests that.

The fault also remains if the agent's clock is fast, or the farewell's is slow. The old descriptor is then dated no earlier than the farewell, just as an honest return would be.
