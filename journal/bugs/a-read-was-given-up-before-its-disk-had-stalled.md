# A read was given up before its disk had stalled

Found when `a_cache_whose_read_stalls_follows_names_the_disk_and_sends_snapshots_for_deltas` failed once in CI.

**How it showed.** A cache answered 503 for a stalled read, and didn't yet say that its disk had stalled.

**Cause, by reading.** The wait was shortened by the age of the oldest job, even if that job then ended.

**Fix.** The waiter looks again how far behind the disk is before it gives up.

**Test.** `work_is_given_up_only_when_the_disk_is_that_far_behind`.
