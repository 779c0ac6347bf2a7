# A repeat waited for an origin that had finished

A tester, a model, found this on real processes, with syncs of 0.7 s.

An upload had its receipt. Its repeat at another authority waited 7 s, and was told that there was no quorum.
While batches are slow, an origin holds a copy back for as long as another origin's batch may last. It never noticed that this batch had ended.

A copy that is posted after the other origin's certificate has come now goes at once. The report suggested releasing every copy then. But an impatient relay has left one at each authority, and those would multiply the load a moment before its receipt arrives.
The cost is at most one more batch at a time for each upload. The test is `a_copy_waits_for_no_origin_whose_certificate_it_has_stamped`.
