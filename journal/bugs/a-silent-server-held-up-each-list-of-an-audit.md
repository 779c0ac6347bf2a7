# A silent server held up each list of an audit

**Found by** a model that tested the unchanged programs.

**How it showed.** If the first authority paused, every request waited 10 s for it.

**Cause.** Servers were always asked in one order.

**Fix.** Those that have failed come last, and the others in order of their slowest reply, in whole seconds.

**Test.** `a_server_that_has_failed_is_asked_last`.
