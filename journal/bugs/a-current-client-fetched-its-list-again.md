# A client that was up to date fetched its list again from a mirror

A model found this. The fix and any figures come from commit a8558542, and `a_client_that_is_up_to_date_asks_for_one_delta_and_no_list_twice` shows the bug.

A client that holds the current list asks for the next one. But its floor was reckoned from the current period, so it lay before the list that the client held.
The client asked for a reach of 3, which a lag of one doesn't need. If the mirror lacked that, the index showed a list after the floor, and the client downloaded and checked the six deltas that lead to its own list.
That happened at each `fetch` or `refresh`, so to anyone who polls. The list was always right, and `follow` wasn't affected.

We found it by reading, and a test of the paths asked for showed it. The floor is now reckoned from the period that is asked for, as [the format](../../docs/formats/mirror.md#what-a-client-asks) always said.
