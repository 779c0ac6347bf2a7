# One failing name hid the other's move

**Found by** a model that tested the agent and running clients.

**How it showed.** With a name for each IP version, one lost its record and the other moved. The list kept the old address for as long as the first failed.

**Cause.** The look-up gave up on all names at the first error.

**Fix.** Each name keeps what it last gave. At a start there is no last address, so a failing name is still an error that names it.

**Test.** `a_name_that_fails_keeps_its_address_and_hides_no_move_of_the_other`.
