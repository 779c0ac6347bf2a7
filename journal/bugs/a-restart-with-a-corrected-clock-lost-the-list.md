# A restart with a corrected clock lost the list in use

**Found by** a model that tested release 0.6.

**How it showed.** An app on a device that was one period fast set its offset as its first call. After a restart late in a period, it had no path until the top.

**Cause.** Opening the client saved by the uncorrected clock. That switched to the list that had been fetched ahead, and removed the one in use.

**Fix.** No switch to an unused list is made, and no expiry is remembered, until the program has asked for a list or a download has ended. A start now always reads the list before an unused one.

**Test.** `a_clock_that_is_corrected_before_the_first_call_costs_no_list`.

**Cost.** The first start after a top reads two lists, where it read one.
