# An archive missed a split from while it was stopped

**Found by** a model, by reading the code.

**How it showed.** One authority served a twin of an older list, and the archive reported no split.

**Cause.** It asked every server only for its newest list, and fetched each older one from whichever answered first.

**Fix.** It asks each authority and fallback for each of the last 168 lists that it hasn't seen there, with `If-None-Match`, and fetches what differs.

**Test.** `a_twin_from_while_the_archive_was_stopped_is_found`, which was expected to fail.

**Cost.** After each start, a request to each server in each tick, for 168 ticks. A twin that only a cache held, and that it has replaced, is still missed. That cache keeps it and shows a problem.
