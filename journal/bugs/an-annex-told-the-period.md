# A request for the annex told a mirror the period held

A model found this. The fix and any figures come from commit a8558542, and `an_annex_request_names_no_period_that_the_bucket_hides` shows the bug.

A client whose refresh brought nothing goes on with its list for three periods. If it then wanted the annex, it asked the mirror for that list's, which told a lag of 2 from one of 3.

Asking for the annexes of the whole bucket would double the bytes, and the client could check only its own, so a mirror could spoil the other. The client now asks no mirror for the annex of a list that is two or more periods old.
A list that came from a mirror to a new client is excepted, since it says nothing of the client. A client that has only mirrors thus gets no new annex in the last two periods of an outage. No path needs one.

## What remains

On real processes, in an outage, `fetch --annex` through nginx gave new clients the annex in all three stale periods. A client that held the list got none in the last two. One that reached the stale list by deltas got none in any, since its request would show that it could apply them.

I tried asking for the annex whenever the mirror's index names that list as its newest. The test above then failed: a mirror can name any list, and see who holds it. So `a_mirror_gives_the_annex_of_a_stale_list` is expected to fail.

Later, one case was freed. If a client's only source gives it a stale list that is later than any in its bucket, everyone in the bucket would ask alike. So it asks for that annex, whole, until the period ends (`a_stale_list_that_is_new_to_the_whole_bucket_has_its_annex_fetched_by_all_alike`).
A list that some of the bucket may have held stays closed, even after a fresh visit: an app that keeps its annex asks only if the list is new to it.
