# An undone voiding stranded an agent that missed the undoing

A model that tested voidings found it on real processes. Release 0.6 didn't have it.

**How it showed.** A long voiding was undone while an agent was off for three lists. The agent started with the right network file, and refused every list until the voided periods were over. `--once` and `--leave` from its folder failed.

**Cause.** An agent gets its lists through a client, which [believes a voiding that its last list names](../../docs/proven-limits.md#a-voiding-that-is-undone).

| Option | Verdict |
|---|---|
| Go only by the network file, as servers do | Only reasoned. Relays get a new file last, and until then an agent would take a void list again. It would note that list's period and height as its last sighting, and so might overlook that a farewell has been forgotten |
| Forget a list's voiding if the agent's own file once had it, and no longer does | Only reasoned. It doesn't help an agent whose file never had the voiding |
| Take a list whose `voiding` lines name the run | Only reasoned. They are in the annex, which a client doesn't have when it verifies, and only from merge version 8 |
| Fetch the held list's child | Only reasoned. Its period is unknown, and servers may have dropped it |
| **Ask the authorities** | Chosen. Their signed answer to a question for the time already names the period of the list in use |

**Fix.** While only the held list calls the present period void, the agent asks a cache for that period's list, four times a period. If it gets one, it asks the authorities, and takes the list if a quorum use one of that period. That trusts nobody new, since a quorum could as well sign the held list's child. Other clients don't ask, as that would show them to the authorities.

**Tests.** `an_agent_that_has_missed_the_undoing_of_a_voiding_takes_the_list_that_a_quorum_uses` fails without the fix. `an_agent_with_an_old_file_takes_no_void_list_on_the_word_of_fewer` guards the other side.

**Cost.** One whole list for an agent that catches up. During a voiding that stands, an agent with an old file sends those four small requests in each void period.

**What remains.** A later tester, a model, showed that an agent whose clock is over a period fast is still stranded. Release 0.6 wasn't. No fix was attempted for that, and it has no test.
