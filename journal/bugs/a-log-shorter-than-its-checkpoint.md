# Nobody was told of a log that is shorter than its checkpoint

**Found by** a model, by reading the code.

**How it showed.** `audit log` exited with 0 on a checkpoint of 1,000 lists for a log of two. An authority whose log had become shorter stopped signing, with no alert.

**Cause.** Both took every longer checkpoint for one that the log would soon reach.

**Fix.** The audit fails with `overlong` if the periods since the newest list can't have added that many. An authority that has caught up raises an alert.

**Test.** The end of `false_leaves_are_passed_over_and_only_an_authoritys_own_false_checkpoint_accuses_it`, which failed before, and `a_log_that_is_shorter_than_its_checkpoint_needs_attention`.

**Cost.** The audit's finding rests on its machine's clock, and says so.
