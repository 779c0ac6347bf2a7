# Voiding stranded an operator who restarted late

**Found by** a model that tested the fixes to keys and rounds on real processes. Eight operators voided periods and withdrew a hand-over. The ninth restarted with the new file after its old date,
and never voted again.

**Cause.** It kept its pledge, and lowered it to the open round.

**Fix and cost.** As for [the divided hand-over](voiding-divided-a-hand-over.md).

**Tests.** `before_or_after_the_handovers_date_it_stays_in_the_old_committee_and_signs_nothing` and `such_a_pledge_ends_with_a_recent_document_that_does_not_name_the_handover`.
