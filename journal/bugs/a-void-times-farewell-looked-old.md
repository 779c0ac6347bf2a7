# A farewell of a void time looked a year old

A model that tested voidings found it on real processes. Release 0.6 has it too.

- **How it showed.** An agent had no link since its start. Its relay was withdrawn while the authorities' clocks were an hour ahead. After the voiding the link returned, and the agent brought the relay back.
- **Cause.** It dated the farewell under today's lead, by which that was nearly a year older than its start.
- **Fix.** A revision that an earlier lead would put up to half a year ahead tells no time. The agent then goes by the list from its start, as it does after a revocation.
- **Test.** `an_agent_that_was_cut_off_yields_to_a_farewell_of_a_void_time`.

That left three ways to undo such a farewell. The model that fixed them found them by reading, and showed each in virtual time.

| How it showed | Fix | Test |
|---|---|---|
| Clocks had been over half a year ahead, so the farewell looked older than the start | The list names the void periods. A revision tells no time if a lead since the start puts it in those | `it_yields_to_one_of_a_void_time_that_was_most_of_a_year_ahead` |
| The first list after the voiding was made late, so it showed the farewell though its cut was before the start | The list that first names a voiding dates nothing | `it_yields_to_one_of_a_void_time_in_a_list_that_was_cut_before_its_start` |
| The agent was told the time at its start, and so took any farewell in the next two lists for earlier | It doesn't do that across a voiding | `it_yields_to_one_of_a_void_time_just_after_a_prompt_start` |

| Other option, each only reasoned | Verdict |
|---|---|
| Date no farewell by its revision unless the lead at the start is known | One rule for all. But no list has the lead before merge version 8, so each slow start just after a farewell from another folder would stay out for good |
| Put the rival descriptor in the refusal, and go by its signed date | Exact, but a new message, and a `left` line has no descriptor |

The rule of half a year stays, for a voiding that was undone and that the list no longer names.

**Cost.** An agent with no receipt stands down more often in the period of a voiding, and says so. To start it again brings the relay back.
