# A machine with a slow clock could not retire a key

**Found by** a model that tested the agent and running clients.

**How it showed.** With an empty folder and a clock five minutes slow, `--retire` and `--leave` said that no list could be fetched, and didn't name the clock.

**Cause.** The list was fetched, but a signed list proves only that its cut has come, so it was not valid yet and the client kept it back.

**Fix.** The command then fetches that period's document with its annex from an authority, and warns of the clock. `--leave` also no longer prefers the document that is coming by a slow clock, which is an old one.

**Not taken.** A fast clock is corrected by the servers' time. To do so for a slow one would move an agent's clock along with authorities that are ahead, and it would never give up their void lists.

**Test.** `a_copy_of_the_key_leaves_and_retires_by_a_list_that_a_slow_clock_takes_for_early`.
