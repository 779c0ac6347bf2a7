# A suspended agent dated its start later

**Found by** a model that read the agent's code. No machine was really suspended, then or for the fix.

**How it showed.** In virtual time, an agent that had no receipt yet slept for ten minutes, and then signed a revision ten minutes after its start. That outranks any farewell of those minutes.

**Cause.** It dated its start by the authorities' time less its own age, and took the age from a clock that stands still during a suspension. The time that an answer had taken, and the clock that carries the authorities' time on, had the same fault.

**Fix.** All three count the time asleep, which Linux tells. A virtual machine that is saved may stop that clock too, so a later answer never dates the start later than an earlier one did.

The time of day would also cover a saved machine. It was not used, since a board without a clock starts in 1970 and is then set. Its agent would take every old farewell for a later one.

**Tests.** `an_agent_whose_machine_slept_before_its_first_answer_still_ranks_at_its_start` and `a_pause_that_its_machine_does_not_count_leaves_a_dated_start_where_it_was`. The first pretends the sleep, so the kernel's part is untested.

**What is left.** If no clock of the machine counts a pause that comes before the first answer, the agent sees just what one sees that was started after the pause with a wrong clock. That one must bring its relay back, so no rule can serve both.
