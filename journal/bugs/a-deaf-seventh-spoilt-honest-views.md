# A seventh authority that heard nothing spoilt honest views

Found by a model that reviewed the round.

## How it showed

A firewall blocked one authority's inbound connections, and liars passed it the votes. None of the other six served the document by the deadline.

## Cause

It told every leader that it was ready, and never got a proposal to vouch for. So a set that six held had only three honest vouches.

## Fix

An authority says `Ready` to a leader only if it has heard that leader's own messages in the last two seconds. The six then serve after 2.2 s in the simulator.

The first form withheld `Ready` from all peers. They then couldn't tell that it held their votes, which the [fix for reset connections](a-reset-connection-missed-the-deadline.md) needs.

## Test

`a_seventh_that_is_heard_and_hears_nothing_costs_no_deadline` and `it_tells_only_a_leader_that_it_has_just_heard_what_it_holds`.
