# A reboot in a void period cost the journal at the next restart

**Found by** a model that tested the operator's procedures, as a lead. A plain restart, however much later, made the authority sit out the open round. It never signed twice, since that is what a reboot does too.

**Cause.** The journal names the last round that was sat out. If that was void, the start took it for a round that had been entered ahead of time, and forgot the journal.

**Fix.** That round counts only if the disk shows none as late. It costs nothing.

**Test.** `a_reboot_in_a_void_period_does_not_cost_the_journal_at_a_later_restart`.
