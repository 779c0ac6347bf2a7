# A cache that restarted late in a period never opened

Found by a model that tested the newest fixes to caches on real processes.

## How it showed

A cache held the current list, reached no authority, and was restarted late in the period. It said "catching up" for the three further periods in which that list was usable.

## Cause

[An earlier fix](a-boot-at-the-saved-time-poisoned-a-proxy.md) made a starting cache wait for an answer, or for the end of a whole search. It asked whether its list was current only at that end, which among silent sources can come after the top.

## Fix

A list that was current when the search began counts too, if it is still usable. So a clock that is set right during the search doesn't open the cache on an expired list. Proxies still keep nothing until the cache has heard from a server.

## Test

`a_cache_that_restarts_with_the_current_list_opens_though_its_period_ends_in_the_search`. The other side of the rule is in `a_cache_that_nobody_answers_stays_closed_if_it_began_behind_or_its_list_has_expired`. My first version of both took three questions for three searches, though nine authorities share the address.

## Cost

None. A cache that starts after the top, and so knows that it is behind, still stays closed until somebody answers.
