# An agent on a host's second address never got a turn

Found by a model that tested the fixes to budgets.

A neighbour with one address kept such a relay out for all of 20 documents. [A turn](what-a-ranges-budget-cannot-stop.md#a-neighbour-that-always-comes-first) needs the upload to come from the relay's first address, and the agent let the kernel choose.

The agent now uploads from that address. If the host doesn't have it, any other is used at once, and if it leads nowhere, after half a second. A sender anywhere in the range would have been no proof: one neighbour could then take the turns of all its addresses.
The test is `it_uploads_from_its_own_address_if_that_is_its_hosts`.

A relay still gets no turn if NAT gives its uploads another address, or if it reaches the authorities only over the other version of IP. A probe before the refusal would cure that, but then every refused upload would cost one.
`a_neighbour_keeps_out_no_newcomer_whose_uploads_must_come_from_another_address` is expected to fail.
