# A write was given up for an older one

A model found it by reading. `Waiter::result` set its limit once, by the age of the oldest job. If that job then ended, it still gave up at that time, though the disk was no longer so far behind. A copy that was being stored then counted as refused. The blocking `wait` had been mended for the same fault.

It now looks again whenever the oldest job has changed. The test is `a_result_is_not_given_up_for_an_older_job_that_has_ended_meanwhile`.
