# A document that one authority held missed the deadline

Found by a model that reviewed the round.

## How it showed

A lying leader left one connected holder of a decided document, whose delta had 840 kB. Four of the six served it late.

## Cause

Each of the five others fetched all of it from that holder, and passed nothing on until it had the whole.

## Fix

Whoever fetches a part tells its peers, with the new message `HasPart`, and gives it on request. Each asks the holder first for what no peer has, in an order of its own. Each offer has its own turns with a peer, so a liar's parts can't take them all. The six then serve after 13.0 s in the simulator.

## Test

`a_document_that_one_connected_authority_holds_is_served_by_all_on_time` and `those_that_fetch_from_one_holder_take_parts_from_each_other_and_give_theirs`.
