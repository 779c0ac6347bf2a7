# One result revived an old bandwidth file

A model that tested release 0.6 found this.

**How it showed.** After a stop of 60 days, the scanner's first result made the whole file count. Slowed relays got 9,000 in place of 1,000, and a newcomer was cut to 20.

**Cause.** The file's date is its newest result's, and a listed relay's results never expired.

**Fix.** Results that get no successor in three days are dropped, and a file without a recent one begins a new first pass.

**Test.** `after_a_long_stop_no_old_result_counts_and_a_new_first_pass_begins`.
