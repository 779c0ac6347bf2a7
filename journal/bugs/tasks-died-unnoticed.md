# Some of an authority's tasks could die unnoticed

**Found by** a model that read the code.

**How it showed.** It never did, and no trigger is known. A dialler that panicked would not have been replaced, and a probe would have left its batch open for good.

**Cause.** Nothing awaited these tasks.

**Fix.** The diallers, the peers' port and the check of the fallbacks start again after a panic, and a probe that panics has failed. Ending the authority instead was rejected, since they all read outside bytes: whoever found a trigger could then stop all nine.

**Test.** `a_task_is_started_again_after_each_panic` tests the restart alone, since the real tasks can't be made to panic.
