# Two flaws of the random value stay

**Found by** models: one tested the unchanged programs, and one read the design.

**How it showed.** A list that passed over another repeated its value, which anybody could read a period early. A leader's choice of votes changes a value that isn't drawn.

**Cause.** In both cases the parent has no unopened pot that the round can use.

**No fix in the merge.** [The manual](../design/the-rules-of-agents-and-apps.md#why-two-cases-remain) has the argument.

**Fix in the readers.** A steered value did harm only because `responsible_for` used it in silence, unless the program had thought of `is_random_drawn()`. It now refuses, in every language and in `show`, and a program must opt in.
That costs a new network three lists without responsible relays. Refusing in `random()` too was left out: its record has the field `drawn` in every other language, and a program needs the value to tell why it was refused.

The repeated value is a choice, and no fault: its test demanded the opposite of `a_round_that_fails_gives_no_second_draw`, on the same two values.

**Attempts.** Both other rules were built and run. With the period hashed in, a passed-over list's successor had a new value, and `a_round_that_fails_gives_no_second_draw` failed. With the parent left out of an undrawn value, no leader could steer it, and a probe computed it from the network's identity and the period alone.
The argument assumes a value that is quick to compute, and no further exchange after the votes are agreed.

**Tests.** `a_value_that_a_leader_has_steered_says_that_it_was_not_drawn`, `a_value_that_was_not_drawn_is_used_only_by_the_call_that_says_so` and `a_value_that_was_not_drawn_names_relays_only_if_the_options_accept_it`.
