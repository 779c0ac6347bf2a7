# Fetched history took hours to index

**Found by** a model that started a new archive beside a cache with a long history. Release 0.6 has it too.

**How it showed.** 200 lists of 8,000 relays were stored in 12 s, and the first table came after 114 s. With 500 there was none after 11 minutes.

**Cause.** History comes newest first, and each list was a delta from the next newer. The index and the spare deltas went oldest first, so each list was rebuilt through all the later ones of its shelf.

| Option | Verdict |
|---|---|
| Turn the index round | The fetching of votes must go oldest first, and a reader may ask for any list |
| Keep lists from along the way in memory | Each takes megabytes, for each of several walkers |
| Give lists that come backwards the same strides as those that come forwards (chosen) | Every list is near a snapshot from the start, whoever reads it |

Only the last was built.

**Fix.** A list that enters a run of 8 or 64 periods from above is stored from the newest list of the run above. Spare deltas are written newest first, so each is one delta from the last. That also mends what release 0.6 has fetched.

With both, the 200 lists were stored after 14 s and the table came after 22 s, on three shared cores. For 500 that was 38 s and 60 s.

**Test.** `lists_that_come_backwards_are_few_deltas_from_a_snapshot_before_any_spare_is_written`.

**Cost.** One in eight of the backward deltas spans 8 or 64 periods.
