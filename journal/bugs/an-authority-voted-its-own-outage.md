# Authorities that came back voted their own outage as the relays'

Found by a model that reviewed the list's flags, weights and merge.

## How it showed

Five authorities lost their link for four periods. The next document took `Running` from up to 14 of 24 healthy relays.

## Cause

The three periods of doubt ran out during the outage, and the first answer made every stale failure believed. Under half of the weight, they were believed after any outage, and went into the uptime history.

## Fix

The doubt starts again while nothing answers. And when eight or more begin to fail in a second or more without any answer, those failures are never voted or recorded.

My first design excused every failure in such a stretch. A party could then have put two flapping groups of keys before its dead ones in the sweep, and kept those `Running` for ever. So a relay that was failing before is never excused.

## Test

`authorities_that_come_back_do_not_vote_the_failures_of_their_own_outage`, `failures_in_an_outage_of_our_own_are_never_voted_however_few_they_are` and `the_three_periods_of_doubt_start_when_some_relay_answers_again`. The cost is that many relays with adjacent ids that stop together keep `Running` for one more sweep.
