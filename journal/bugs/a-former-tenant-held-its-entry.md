# A former tenant held its entry, and spent its old range's budget

Found by a model that tested the agent on real processes.

A relay left its address. In each period it then uploaded from another range, and said that it was leaving at the old address, where nothing answered.
It was still listed there 28 documents later, and the old range paid for a new policy in each.

A farewell with a price needed no probe if the key was known at that address and was active anywhere. The two facts could come from different descriptors, which was
the mistake in the fix for [leaving just after a move](leaving-just-after-a-move.md). Now one descriptor must be both: the key is active at that address, in the list or in an upload that waits,
and no certified farewell there has followed.

The cost is that a relay which is listed as leaving, and has just returned at another address, can't leave from a copy of its key until a list shows the return. The command fails, and `--address` or the relay's own folder works.

The test is `a_probe_elsewhere_buys_no_farewell_at_an_address_that_it_has_left`. On real processes all 28 such farewells are now refused, and the entry moves to where the key answers.
