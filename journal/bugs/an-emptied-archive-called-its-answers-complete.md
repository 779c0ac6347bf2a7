# An emptied archive called its answers complete

**Found by** a model that tested the unchanged programs.

**How it showed.** While it fetched older lists, `/v1/relays` lacked former relays and said `complete: true`.

**Cause.** `complete` meant only that the lists held were indexed.

**Fix.** An answer carries the holes of the index that it came from, and is complete only if the search for each has ended.

**Test.** `answers_are_incomplete_and_health_fails_until_the_search_for_older_lists_has_ended`.

**Cost.** An archive with holes whose network is gone never says `complete`, since it can't tell that from a cut link.
