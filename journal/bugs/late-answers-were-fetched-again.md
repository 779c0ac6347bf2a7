# Answers that came late were fetched again

**Found by** a model that [tested the cluster under load](a-restart-fetched-each-upload-ten-times.md#what-remains). A wiped authority took over 30 s to catch up on full cores, and threw away most of the certificates that came.

**Cause.** It takes only answers that it still waits for. Those that it had asked for in a round came after that round's end, and catching up then asked for them again.

**Fix.** While it catches up they join the [copies from origins](a-slow-link-never-caught-up.md), under the same limit, and stand in for a later answer.

**Test.** `an_answer_that_comes_too_late_is_not_fetched_again_to_catch_up` failed before. The run on full cores wasn't repeated, so the gain in time is unknown.

**Cost.** One more check of each such certificate.
