# A second mirror's newer list was ignored

A model that tested the unchanged programs found it. In a period without a list, a new client kept the older list of a mirror that had stopped. A client that returned after a long absence fetched the same snapshot at every poll.

**Cause.** One flag decided whether any stale list was of use. It was off for a client with a usable list and no base, so as not to fetch a snapshot twice, and on for one with a base, even if that was too old for deltas.

**Fix.** The client remembers the last list that each mirror gave it from a snapshot, and takes any later one. To compare with the list held would be cheaper, but would show one mirror what another had given. So in an outage a new process may fetch one snapshot from each mirror.

**Test.** `in_an_outage_the_latest_list_of_any_mirror_is_taken_and_none_twice`
