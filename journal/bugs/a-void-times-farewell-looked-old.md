# A farewell of a void time looked a year old

A model that tested voidings found it on real processes. Release 0.6 has it too.

- **How it showed.** An agent had no link since its start. Its relay was withdrawn while the authorities' clocks were an hour ahead. After the voiding the link returned, and the agent brought the relay back.
- **Cause.** It dated the farewell under today's lead, by which that was nearly a year older than its start.
- **Fix.** A revision that an earlier lead would put up to half a year ahead tells no time. The agent then goes by the list from its start, as it does after a revocation.
- **Test.** `an_agent_that_was_cut_off_yields_to_a_farewell_of_a_void_time`.
- **What is left.** Clocks that were over half a year ahead still mislead it.
