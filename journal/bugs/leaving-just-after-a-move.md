# `--leave` from a copy of the key was refused just after a move

Found by a model that tested the operators' tools on real processes.

The command repeated the entry of the list in use, and authorities judge an upload by their newest, which is published up to 25 minutes earlier. So the farewell looked like a move back, and needed a probe.
`--leave` now fetches that newest document from an authority, which costs a whole download. A move that no document shows yet needs no fetch, since authorities take a farewell at the listed address.

My first fix fetched the document, and then overwrote its address with the one from the list in use. A test on real processes passed all the same, probably because its short period had ended. The tester's script didn't.

The tests are `a_copy_of_the_key_leaves_from_the_address_in_a_list_that_is_not_in_use_yet` and `one_who_does_not_know_of_a_move_may_leave_from_the_listed_address`.
