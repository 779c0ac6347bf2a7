# An archive was silent while its disk hung

**Found by** [the script of bad folders](../design/files-that-hang.md), which allowed it.

**How it showed.** Requests for history got no answer. `/health` said nothing until the newest list had expired, and shared its two workers with queries, which could hang too.

**Cause.** Nothing told a hung read from long work.

**Fix.** The store and the index time each use of a file. Once one has lasted for 10 s, `/health` fails, and a request that isn't answered from memory within a second gets 503 with that cause. The paths that touch no file have workers of their own. What is only on the hung disk can't be given.

A limit on each request's time would have been simpler, but a slow machine could then never give its longest replies.

**Tests.** `while_the_disk_hangs_what_needs_it_is_refused_and_the_rest_is_answered`, and `bad_folders.py`, which no longer lets any request wait.
