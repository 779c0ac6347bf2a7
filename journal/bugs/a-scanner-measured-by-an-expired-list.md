# A scanner measured by an expired list

A model that tested release 0.6 found this.

**How it showed.** A scanner lost its way to the directory. A relay then took a new onion key, failed, and fell from 5,000 kB/s to 1, while the file stayed fresh.

**Cause.** Nothing withdrew a list.

**Fix.** `scan` withdraws the list from which its relays came once that expires, whether the list or only its annex is lacking. A failure doesn't count if the relay's entry changed or went during the trial.

**Test.** `a_failure_by_a_list_that_has_been_withdrawn_does_not_count`, and `a_scanner_stops_when_its_list_expires`.
