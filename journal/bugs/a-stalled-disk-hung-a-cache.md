# A stalled disk hung a cache

A model that tested release 0.5 delayed one `fsync` with strace. Requests for texts, maps and longer deltas got no reply, no later list was taken, and `/health` showed no problem. A model that reviewed the code found the same.

**Cause.** One thread verified documents, built replies and synced files.

**Fix.** Writes have their own thread. The archive's thread waits a second for a new document's write, and then goes on. Only the newest two documents wait for the disk, so a long stall takes no more memory. Older ones are fetched again.
Texts stay in memory meanwhile. The page and `archive_write_failed` show a write that has lasted five seconds.

**Cost.** A second thread now handles whole documents, and keeps some heap afterwards. That wasn't measured.

**Test.** `a_cache_follows_and_serves_through_a_stall_and_then_stores_what_it_missed`. A named pipe plays the disk.

[Reads that hang](a-stalled-read-hung-a-cache.md) were fixed later.
