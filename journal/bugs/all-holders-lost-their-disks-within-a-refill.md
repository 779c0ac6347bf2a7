# All holders lost their disks within a refill

**Found by** the model that built [the refill](../design/the-list-remembers-who-left.md#four-losses-that-the-first-version-left), by reasoning. It is now played in virtual time, and **still open**.

**How it shows.** A final list has an upload. Each authority loses its disk in turn, before the refill of any has reached that upload. Operators then void that list, and no later one has the upload.

**Cause.** An authority counts as recovered once it has the unlisted uploads. It gets the listed ones at 32 keys a second, which takes over four minutes at 8,000 relays, by arithmetic. The votes of void lists are a second source, which it also fetches again only afterwards. The test has none of those.

| Option, each only reasoned but the last | Verdict |
|---|---|
| Vote only once the refill has ended | The same losses at the same times lose the same upload, since no copy is made sooner. Each lost disk would also count as down for minutes, which costs lists within the promised faults |
| Name listed uploads in the catch-up | It takes seconds on a good link, and a quarter of an hour at 100 kbit/s, during which the authority is down |
| Ask all eight peers at once | Eight times as fast. But 300 kB could be on their way as a round begins, which makes the list late on a thin link |
| Ask for the highest revisions first | Built |

A voiding takes back the latest lists, and a running agent uploads again by itself. What nobody repeats is a farewell or a single upload, and its revision is the time. So the first page now has the latest 32 of those, where a key's place was by chance. It costs no message and no byte.

That narrows the window, and [nothing closes it](../design/proofs-of-the-limits.md#a-void-list-as-the-only-witness). Keys whose revisions are far ahead go first without need, and a retirement of a key that the list never had goes last.

**Tests.** `it_asks_first_for_the_latest_uploads_and_in_the_end_for_all` passes. `so_it_does_if_they_have_lost_them_faster_than_a_refill` is expected to fail.
