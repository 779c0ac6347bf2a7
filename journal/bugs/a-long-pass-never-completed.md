# A long pass never completed

Found by a model that tested the fixes to the scanner. No release had it.

**How it showed.** A scanner whose pass took over three days, as with 50,000 relays and `--parallel 1`, ended it with an incomplete file, which authorities ignore.

**Cause.** Results were forgotten after three days, even those of relays that only waited for their next turn.

**Fix.** A relay whose turn is overdue keeps its result, until a trial of it meets a fault of the scanner's own. After a stop of three days, the first new result still clears all the old ones.

**Test.** `a_pass_of_over_three_days_completes_the_file_and_keeps_it_whole`, in virtual time.
