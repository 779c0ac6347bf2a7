# An agent on a host's second address never got a turn

Found by a model that tested the fixes to budgets.

A neighbour with one address kept such a relay out for all of 20 documents. [A turn](what-a-ranges-budget-cannot-stop.md#a-neighbour-that-always-comes-first) needs the upload to come from the relay's first address, and the agent let the kernel choose.

The agent now uploads from that address. If the host doesn't have it, any other is used at once, and if it leads nowhere, after half a second. A sender anywhere in the range would have been no proof: one neighbour could then take the turns of all its addresses.
The test is `it_uploads_from_its_own_address_if_that_is_its_hosts`.

## Behind NAT

A relay still got no turn if NAT gave its uploads another address, or if it reached the authorities only over the other version of IP. Such an upload is now probed before it is refused, and an answer earns it a turn.
That costs a probe for each such refusal. It had seemed too dear, but a stranger can already cause as many in any range that has room. A relay that is listed as `Running` at its address isn't probed, so its changes still get no turn from elsewhere.

`a_neighbour_keeps_out_no_newcomer_whose_uploads_must_come_from_another_address` was expected to fail, and now passes.
The stranger of `no_turn_is_kept_for_a_stranger_or_for_a_price_that_never_fits` answered probes inside the range, and so was just such a relay. It now answers none, and must leave the same room as before.
A tester, a model, noted what that leaves out: a stranger who has the signed descriptor of a relay that answers now gets that relay a turn. `a_stranger_who_posts_for_relays_that_answer_holds_no_more_room_than_they_could` pins this cost.
