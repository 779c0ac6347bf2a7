# An outage at the start of a rush passed for a narrow link

A model had [reasoned](the-gauge-believed-too-much.md) that a sound cache would then cut its pace deeply, for up to a minute, since it knew of no earlier rate.

A cut to less than half is now lifted after two seconds, at most once a minute. A link that really is narrow loses packets again, and is cut again, which costs its clients one more burst of losses. That cost wasn't measured in a herd.

The test is `an_outage_at_the_start_of_a_rush_slows_a_link_for_only_a_moment`.
