# An agent with a fast clock saw no document

Overtaken in part: now [only the authorities settle the time](only-the-authorities-settle-the-time.md).

A model that tested relays on real processes found it.

With a clock ten minutes fast, at periods of a minute, an agent never saw that it was dropped or retired, and logged nothing. Every document had expired by its clock, and that error was logged only for debugging.

The agent now takes the servers' evidence of the time off the clock by which it reads documents, and warns. It builds no paths, so servers that lie about the time can only keep documents from it, as they could before.
It also warns once a period while it has no list.

The test is `an_agent_whose_clock_is_fast_still_sees_that_its_key_is_retired`. The fix costs nothing.
