# Two flaws of the random value stay

**Found by** models: one tested the unchanged programs, and one read the design.

**How it showed.** A list that passed over another repeated its value, which anybody could read a period early. A leader's choice of votes changes a value that isn't drawn.

**Cause.** In both cases the parent has no unopened pot that the round can use.

**No fix.** [The manual](../docs/random.md#why-two-cases-remain) has the argument. Hashing the period in would make the tester's script pass, and hide nothing. Leaving the parent out of an undrawn value would make the test pass, and let every relay pick its place. Neither was built.
The argument assumes a value that is quick to compute, and no further exchange after the votes are agreed.

**Test.** `a_leader_cannot_steer_a_value_that_is_not_drawn` is expected to fail.
