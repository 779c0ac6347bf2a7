# A client of whole lists didn't know its guards' ids

**Found by** a model that tested the unchanged programs. A stranger who took a guard's address before the first contact was accepted.

**Cause.** With key proofs, guards were drawn as aliases even from a whole list.

**Fix.** Each alias is pinned to the id that a whole list has for it. At first only the manual was changed, since a refusal sets such a client apart from one of maps. But the stranger alone sees the same from any client that has met the guard, or drew it before key proofs.

**Cost.** A guard that hands its address to a friend can learn that a client which never came knew its id.

**Test.** `a_client_of_whole_lists_refuses_a_stranger_at_a_guard_that_it_never_contacted`, which failed before. For a client of maps it stayed open until [merge version 7](../design/how-a-map-names-a-guard.md).
