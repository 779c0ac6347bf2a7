# With key proofs, over twelve servers saw a new client

**Found by** a model that tested the unchanged programs. It counted 13 or 14.

**Cause.** The map and the list were two downloads, and each followed hints of its own.

**Fix.** The second download first follows the hints that the first one did, but for caches that failed.

**Cost.** None measured.

**Test.** `the_list_comes_from_the_caches_that_gave_its_map`, which failed before. Its first form only counted servers, and passed without the fix.
