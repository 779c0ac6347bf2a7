# A new agent forgot that the last was in doubt

A model that read the code gave the lead, and a test confirmed it.

- **How it showed.** An agent had stood down for a farewell of unknown date. Its host made a new one for the same command, which uploaded once the list had forgotten the farewell.
- **Cause.** A command remembered only that it had stood down for good.
- **Fix.** It remembers the doubt too, and one loop serves both. The next agent goes on asking for the list that could clear it.
- **Test.** `an_agent_that_continues_one_in_doubt_stays_out_until_that_list_clears_it`.
