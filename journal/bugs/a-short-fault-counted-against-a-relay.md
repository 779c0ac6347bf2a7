# A scanner's short fault counted against a relay

It was left open by [the first fix](a-scanner-blamed-relays-for-its-own-line.md).

**How it showed.** The scanner's line failed or slowed during a relay's run, and was back for the witness's. The relay got a 0, or the slow figure.

**Cause.** A witness shows only that the line works during its own run.

| Option | Verdict |
|---|---|
| Run a witness beside every relay | Twice the traffic, and a download that is under way outlives a fault that fails a new connection. Reasoned only |
| Run the relay again, and throw away a trial whose runs differ | A relay could put off its result for ever, and hold up a first pass. Reasoned only |
| Run it again, and take that result | A relay could fail once to get a warning, and then shed its load. Reasoned only |
| The same, but the second run can't exceed its second best result | Built first. That is below its weight while it has few results, so a good second run could cost it that weight. `three_bad_results_in_five_cost_nothing_and_one_good_one_earns_nothing` failed in 3 runs of 20 |
| **The same, but it can't exceed what the file gives it** | Chosen |

**Fix.** A bad result counts only if two runs give one, each with its witnesses. That also covers the end of an outage, so the scanner's memory of faults is gone. Forgetting one relay's old results no longer walks through all.

**Tests.** `a_fault_that_begins_and_ends_within_one_trial_is_no_relays_own` and `a_relay_gains_no_weight_by_failing_until_it_is_warned`. Two tests that counted one run of a failing relay now count two, and still allow only one trial.

**Cost.** A bad result takes twice as many runs. Two faults that hit both of a relay's runs, and spare the witnesses after each, still count against it.
