# A voiding had no lead until its first list

A model that tested merge version 8 found it on real processes. Release 0.6 doesn't have it.

**How it showed.** Clocks had been an hour ahead, and operators voided those periods. Before the next list, a `--leave` got a receipt. An upload that had been held since the void time then displaced it.

**Cause.** [Version 8](../design/one-agent-is-one-command.md#the-lead-of-a-voiding) switched the lead with the first list that names the voiding. Until then authorities told the true time with the old lead, which is below the revisions of the void time. That design had looked only at voidings of periods that nobody had used.

| Option | Verdict |
|---|---|
| Tell no time until a list names the voiding | No command would get a receipt for up to a period after any voiding. Reasoned only |
| Count it at once where the authority itself used those periods | Three that didn't and two liars could still tell the old lead, and a lost disk forgets. Reasoned only |
| **Count it at once if it ends over three periods after the newest list** | Chosen. The runbook voids no nearer period that was signed ahead |

**Test.** `a_voiding_of_periods_that_may_have_been_signed_ahead_has_its_lead_at_once`. The test of the switch by a list had such a far voiding, and so demanded the bug. It now has a near one.

**Cost.** A far voiding of unused periods is rolled out as under version 7: nothing is signed unless five that answer tell one lead. Once a list has named it, the lead never falls.
