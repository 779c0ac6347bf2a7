# With key proofs, the map undid a cut download

**Found by** a model that tested the unchanged programs. Each new process fetched the whole snapshot again.

**Cause.** A new client of whole lists first gets the map, whose end cleared the stored start of the list.

**Fix.** Nothing but a list displaces the start of a list. Mirrors had that rule already, and now share it.

**Cost.** A cut map isn't resumed while the start of a list is kept.

**Test.** `the_start_of_a_list_outlasts_the_map_that_comes_first`, which failed before.
