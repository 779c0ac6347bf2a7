# An outage blocked a range's budget for 15 documents

Found by a model that worked on the budgets' other limits.

An agent that gets no receipt signs a new revision every 15 minutes, and each took its own room in the range's burst until it expired. So a few newcomers that tried through a long outage blocked their range after it.

A burst bounds one delta, and a delta has one revision of a key. From the next document on, a revision holds no room if a later one holds as much in the same ranges. Each is still paid for when it is accepted, so the rate is as it was.

The test is `the_revisions_that_relays_sign_in_an_outage_hold_the_room_of_one_each`.

A review had suspected that a liar could [keep a relay out](refused-after-an-outage.md) for good by passing on its old revisions. It can't: each is good once, it takes 16 for each document, and a postponed agent signs only a few in a period.
`a_liar_that_has_saved_up_a_relays_revisions_keeps_it_out_only_until_they_are_used_up` shows that.
