# A mirror that always lagged never moved the base

**Found by** a model that tested release 0.6.

A stale list from a mirror was never named. So the deltas from a mirror that is always a period behind grew for 96 periods, and after that each list took a snapshot.

| Option, by reasoning | Verdict |
|---|---|
| Move to any stale list that is agreed | Those who held it already would stay in their bucket, and the others leave it |
| Move with the second stale list | The same, one list later |
| Move to a list from the period that was first asked for | Chosen. It is new to the whole bucket. That very period is the clock's choice, and a later one needs the agreement that a server's does |

The test is `a_mirror_that_always_lags_moves_the_base_of_a_whole_bucket_together`. The first period is stored in `bucket-history`.

A client that may ask other sources, reaches only the lagging mirror, and sleeps through that first period, still keeps its base.

That costs it at most a snapshot at each waking. In `a_sleeper_that_reaches_only_a_lagging_mirror_moves_its_base`, which is expected to fail, its four wakings asked for reaches of 3, 6, 12 and 12. The first of these ways was built, and the others were reasoned:

| Option | Against it |
|---|---|
| Take the mirror's word when nobody else answers | A censor's mirror then chooses among three stale lists, and a cache reads that mark later. With it that test passes, and `a_stale_list_from_a_mirror_does_not_move_the_base` and the bucket's test fail |
| Let the period or the digest pick one stale list in four | The mirror still has one more choice than it has now |
| Keep the list of the first period, which the deltas pass through | It marks nobody. But it needs a third list in the folder, and fails once the bucket is sent to the snapshot |
