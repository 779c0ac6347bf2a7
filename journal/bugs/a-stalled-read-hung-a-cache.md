# A stalled read hung a cache

The model that fixed [stalled writes](a-stalled-disk-hung-a-cache.md) left this open. One request for an old document on a hanging disk stopped every build and the follower, and the page named nothing.

**Cause.** The archive's one thread read old documents itself.

**Fix.** A third thread reads, and the archive's thread gives up on it after five seconds. Nothing queues behind a stalled read, and nothing is forgotten because of one. A delta that would need the disk is replaced by a snapshot. An authority's own reads still wait, since "not held" would be a false answer there.
The writer wasn't used for this, because a disk whose syncs hang mostly still reads.

**Cost.** Builds wait five seconds once for each stall. The new thread's heap wasn't measured.

**Tests.** `a_read_that_stalls_holds_up_no_other_reply`, and `a_cache_whose_read_stalls_follows_names_the_disk_and_sends_snapshots_for_deltas`.

**What remains,** by reading. A text is sent from a file with no name, which the serving thread reads. If the kernel has dropped its pages and the disk hangs, that thread waits. A pipe can't play that file, so there is no test.
