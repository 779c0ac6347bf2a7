# Wrong clocks at a mirror, as one kind

**Found by** a tester, a model, in [the last fix](a-mirrors-clock-was-believed.md). A slow client used the list before the current one. It got none behind an outdated first mirror, and no warning if that was its only one. A fast clock was named only to a new client. A `Date` that was one period fast sent a right client to its other sources.

**Cause.** Two fixes had each answered one report. Any late `Date` started two more downloads, which all mirrors shared, and no `Date` ever moved the time.

**Fix.** Signed lists decide between the clocks. Once one has proved the machine's clock slow, the `Date` takes its place, up to that list's top. Until then it only makes the client look for that list, from any source. Each mirror has three visits of its own. A follower also fetches ahead by the `Date`. A clock is judged by the newest list that is named, not by an older one that is held.

**Cost.** A mirror can make a client whose clock is proved slow switch early, by at most the time from the cut to the top and the skew.

**Test.** `mirrors::clock_table` has 1,512 mixes of the client's clock, the mirror's files, its `Date`, a list held, a second mirror and the time in the period. 248 failed before, as did three new tests of `mirrors::clocks`. In 16 of those the table was wrong: it asked that a slow clock be named where the mirror had no usable list by either clock.

**Tried.** I first went on to any list that an index named, once the clock was proved slow. A list that was signed early then drew requests that differed within a bucket, which a test of privacy caught.

I also spared the other sources unless by the `Date` the list had expired, so that a fast `Date` cost no wait. Another tester, a model, showed that a clock up to three periods slow then stayed at an outdated mirror. The two look alike and time must give way, so the wait is back. `any_clocks_at_a_mirror_whose_last_list_is_still_usable` adds 1,008 mixes for that, and failed before.

**What stays.** [Four pairs of cases look alike](../design/proofs-of-the-limits.md#two-clocks-at-a-mirror). So a mirror without a `Date` still costs the request for its index. To read that only once in a process would spare most, but a virtual machine that is paused for a few periods would then lag for good, unwarned.

## The bound on requests

The fuzz target asserted 37 requests to a visit, and the tester saw 50. The number was counted by hand before the reader learnt to try the lists of both clocks. It is 72: the index, a recipe after a misfit, and a recipe with six tries for its snapshot, for the first guess and for each of nine lists. `the_worst_mirror_draws_just_the_stated_number_of_requests` reaches it. The target also varies the `Date` and `Age` now, since without a `Date` it never took the usual path.
