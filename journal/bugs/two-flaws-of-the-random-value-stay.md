# Two flaws of the random value stay

**Found by** models: one tested the unchanged programs, and one read the design.

**How it showed.** A list that passed over another repeated its value, which anybody could read a period early. A leader's choice of votes changes a value that isn't drawn.

**Cause.** In both cases the parent has no unopened pot that the round can use.

**No fix.** [The manual](../../docs/random.md#why-two-cases-remain) has the argument.

**Attempts.** Both other rules were built and run. With the period hashed in, a passed-over list's successor had a new value, and `a_round_that_fails_gives_no_second_draw` failed. With the parent left out of an undrawn value, no leader could steer it, and a probe computed it from the network's identity and the period alone.
The argument assumes a value that is quick to compute, and no further exchange after the votes are agreed.

**Test.** `a_leader_cannot_steer_a_value_that_is_not_drawn` and `a_list_that_passes_over_another_has_a_new_value` are expected to fail.
