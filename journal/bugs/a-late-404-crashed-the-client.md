# A late 404 crashed the client

Found by a model that reviewed the source of release 0.6.

**How it showed.** A server sent one range of a snapshot, was silent for five seconds, and answered the next with 404. `fetch` panicked.

**Cause.** Three arms of the carrier took a flow's steps, and the one for a flow that had been silent kept it with its body unread. The next reply then failed an assertion.

**Fix.** The flow marks itself as spent at any step that leaves a body unread, and the carrier drops spent flows in one place. `Pipeline::head` returns an error where it asserted. Each request also remembers which path it used, so that a second 404 under way isn't held against an honest file server.

**Test.** `a_silent_flow_that_goes_on_with_a_404_is_replaced_as_any_other_is`. With the bug put back, the fuzzing of a whole download fails within its eight usual seeds.

**Cost.** None.
