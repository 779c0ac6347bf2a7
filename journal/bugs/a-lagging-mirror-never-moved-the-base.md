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
