# Clocks that were ahead dated a start too late

A model that tested voidings found it on real processes. Release 0.6 has it too. It is open.

**How it showed.** An agent started without a link, and its relay was then withdrawn from another machine. The link returned while all the authorities' clocks were an hour ahead. The agent brought the relay back, and its receipt outlasted the voiding.

**Cause.** It dates its start as the told time less its own age. That was an hour late, so the farewell looked earlier.

**Why no rule can tell.** Take a second history. The authorities' clocks are right, and they were down for an hour after the farewell. An operator starts the agent late in that hour to bring the relay back, on a machine whose clock is an hour slow. The agent has the same age, clock, folder, lists and answers in both. It must upload in the second, and must not in the first. The voiding tells them apart, but comes after the receipt.

| Option, each only reasoned | Verdict |
|---|---|
| After a slow start, pass no farewell that the machine's clock puts after the start, if the told start lies in a gap of the chain | It gives up the second history, and still fails if the machine shares the wrong time. The agent also needs no list and passes nothing: its first revision is already above the farewell |
| Rank a slow start at the earlier of the two clocks | The same two faults. A machine that boots with no clock and no link would yield to every farewell that its relay ever had |
| Say farewell again once a voiding shows that its start was void | The void lists are gone, so nothing shows that there was a farewell. It would also withdraw relays that were rightly started in that time |
| Let no receipt of a void time outlast the voiding | That loses acknowledged uploads, and the agent would upload again |

**What to do.** Say farewell again after the voiding. That one outranks the agent.

**Test.** `an_agent_that_is_first_told_the_time_by_clocks_that_are_ahead_yields_to_a_farewell` is expected to fail. The proven limits said that a voiding mends this, and no longer do.
