# An archive with a slow clock stopped, and looked healthy

**Found by** a model that tested the unchanged programs.

**How it showed.** With its clock a month behind it took no list, and `/health` gave 200 while the authorities dropped the votes.

**Cause.** It refused lists ahead of its clock, and judged its health by the same clock.

**Fix.** It takes such a list once more authorities than can be liars offer one as late. Any signed list ahead of the clock fails `/health`.

**Test.** `an_archive_whose_clock_is_a_month_behind_keeps_lists_and_fails_health`.

**Cost.** If six authorities' clocks run ahead, the archive now keeps their early lists, and needs the new network file after the voiding before it follows the true ones. Failing `/health` alone was rejected, since votes would still be lost unless somebody looked.
