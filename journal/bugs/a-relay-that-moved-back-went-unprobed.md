# A relay that moved and came back went unprobed at home

A model that tested the agent suspected it from the code, and a test showed it.

An upload at the listed address was left out of the sweep, unless an earlier one waited. An authority that got the two certificates in the other order forgot the later one. While the list showed the move, it didn't probe
the address that it would vote on next. It now keeps each key's newest upload, and asks with each list whether that is swept anyway.

The test is `a_relay_that_moves_and_comes_back_is_swept_at_home_while_the_list_has_it_away`.
