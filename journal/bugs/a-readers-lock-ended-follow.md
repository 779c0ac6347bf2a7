# A reader's lock ended `follow`

**Found by** a model that tested an earlier fix on real processes.

**How it showed.** A reader held the shared lock of a mounted `--out` for two seconds. `follow` exited with 1, and the old list stayed in the file for good.

**Cause.** A comment said that `follow` tried again, but every failed delivery ended it.

**Fix.** `follow` warns and tries again while the lock is held. `fetch` still fails, and names the cause.

**Test.** `a_mounted_file_is_not_changed_under_its_readers_lock_and_follow_waits_for_that`, which failed first.
