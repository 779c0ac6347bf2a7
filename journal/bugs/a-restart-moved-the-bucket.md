# A restart showed a mirror the edge of a bucket

**Found by** a model that read the code. A mirror that withheld lists saw in which period a restarted client moved to the next bucket, and so the period held.

**Cause.** The floor of the first request, and the note of a misfit, were kept only in memory.

**Fix.** Both are stored in the file `bucket` before a mirror hears of them. The mirror's files are unchanged. An earlier attempt changed them, and would have shut out clients of 0.5.

**Cost.** One synced write for a client that is behind. What a false delta shows [can't be hidden](../design/proofs-of-the-limits.md#a-false-delta-at-a-mirror).

**Test.** `a_bucket_stays_together_across_processes_while_lists_are_withheld`, which failed before.
