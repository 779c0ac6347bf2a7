# A mounted file was emptied under its reader

**Found by** a model that tested an earlier fix on real processes.

**How it showed.** A reader that held the shared lock of a mounted `--out` got half a list when the list expired.

**Cause.** Writes took the lock, and removals didn't.

**Fix.** Every removal takes it too. So an expired list stays in the file for as long as a reader holds the lock.

**Test.** `a_mounted_file_is_not_changed_under_its_readers_lock_and_follow_waits_for_that`, which failed first.

**What went wrong at first.** An annex that was locked or read-only then kept the expired list too. Another tester found that: `an_expired_list_goes_though_its_mounted_annex_is_locked`.
