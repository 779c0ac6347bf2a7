# A stopped relay could not leave

A model that tested relays on real processes found it.

`--leave` was refused for not answering a probe, from a backup that was older than a move, and when the relay had left and come back. Another tester saw it after a farewell that found no quorum.

The agent preferred its folder to both `--address` and the list. The ledger wanted every known revision to be active. Now the address is the operator's, or that of the highest revision.
The ledger judges by the highest revision, and leaves out a free farewell that has no certificate.

The tests are `the_address_is_the_operators_or_else_that_of_the_highest_revision`, `a_relay_that_has_come_back_may_leave_again_without_a_probe` and `a_farewell_that_found_no_quorum_can_be_said_again`. The fix costs nothing.
