# A backup without its oldest or newest lists passed its audit

**Found by** a tester, a model, as a lead.

**How it showed.** `audit chain --saved` exited with 0 on an archive's folder whose first or last lists had been removed. So it did on a `--save` folder without its oldest list.

**Cause.** The audit went from the newest list that it could rebuild to the oldest, and looked only for holes between them. An archive that started late, or stopped early, looks the same to that walk.

**Fix.** Other files name a list too: its votes, the deltas from it, and the parity. The audit fails if one of them names a list that can't be rebuilt. A saved audit records how far back it came, and its repetition must come as far. The text says what was not checked at either end.

A folder that has lost every trace of its newest lists has the same bytes as an earlier backup, which must pass. [The manual](../../docs/archive.md#failures-and-backups) says how to check both ends.

**Test.** `a_backup_that_lost_its_oldest_or_newest_lists_fails_the_chain` and `a_saved_chain_that_lost_its_oldest_list_does_not_pass_again`.

**Cost.** An archive that has lost its oldest lists for good needs `--to`, as one with a hole does.
