# The table of relays took the wrong list

**Found by** a model that tested release 0.6.

**How it showed.** For a period whose list was passed over, `relays.csv?at=` gave the list before it, and `totals.csv` had no row. Deep in an outage it gave a list that had expired.

**Cause.** Both looked only at the chain, and expiry was ignored.

**Fix.** A period's own list comes first, on the chain or not. Otherwise the last before it counts until clients would have refused it.

**Test.** `a_whole_archive_answers_everything`. It also has a relay that returns and leaves within passed-over lists, which an earlier index lost, and this one doesn't.

**Cost.** None.
