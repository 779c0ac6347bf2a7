# An archive never asked the fallbacks that the list names

**Found by** a model that tested release 0.6.

**How it showed.** An archive was off for about 180 lists. A listed fallback still served those that the authorities had dropped, and the archive left a hole with `/health` at 200. `audit chain` didn't find them either.

**Cause.** Both took their fallbacks only from the network file.

**Fix.** Both add those of the newest list, as clients do. The search for twins now goes back as far as a cache keeps lists.

**Test.** `an_archive_and_an_audit_ask_a_fallback_that_only_the_list_names`.

**Cost.** One more delta a period from each listed fallback. After a start, each source is asked for the end of up to 770 lists, and not 168.
