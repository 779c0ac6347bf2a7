# A reset connection missed the deadline

Found by a model that reviewed the round, and by one that reviewed the project's records.

## How it showed

After three bad leaders, with every relay uploading, resetting one authority's connections made all six late. With four slow clocks, one reset was enough.

## Cause

A new link got the whole vote and the whole roll on the round's lane, and the good view's steps waited behind them.

## Fix

A peer whose `Ready` shows that it holds our vote gets only the vote's name, and the roll once the round is over or late. The six then serve after 11.9 s in the simulator, as with no reset.

Sending the roll on another lane was considered. An old roll could then arrive after a newer one and replace it. Naming the vote to every peer would cost one that was really cut off a round trip.

## Test

`one_authority_whose_connections_are_reset_costs_no_deadline`, `one_reset_connection_after_three_bad_leaders_costs_no_deadline` and `a_new_link_to_one_that_holds_its_vote_gets_only_the_votes_name_and_its_roll_after_the_deadline`.
