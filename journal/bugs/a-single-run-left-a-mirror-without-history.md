# A single run left a mirror without its history

**Found by** a model that read the code.

**How it showed.** `mirror --once` in a new folder ended with little more than twelve lists, so clients that had been away for longer were sent to the snapshot. A job that begins with an empty folder each time never got further.

**Cause.** It ended as soon as a cache would have begun to serve, and a cache fetches the rest after that.

**Fix.** It writes the files, waits until the history has been asked for, and writes them again if more has come. That wait is a minute at most, and a denial ends it at once.

**Test.** `a_single_run_fetches_the_history_that_its_longest_deltas_need`.

**Cost.** A first run takes longer, by the time to fetch a week's deltas. Later ones do only while lists are missing.
