# An heir passed for healthy

A tester, a model, found this on real processes. No release has it.

With two down, an authority recovered a lost disk from the other six, just before a cut. Its `/health` passed, so one of the six was stopped. The six that were left gave no receipt for 15 documents, and none said why.

It had yet to fetch its peers' [acceptances](lost-disks-forgot-acceptances.md), which wait until the round is over. The wait itself is needed: the three that are down may be an upload's only other honest acceptors. The fault was that nothing reported it.

`/health` and `status` now fail for as long, and name the peers. `go-on` ends the wait. The cost is that such a recovery can look one round longer.
The tests are `one_that_awaits_acceptances_says_so_until_a_sixth_gives_them_or_its_operator_gives_up` and `it_is_unwell_while_it_waits_for_acceptances`.
