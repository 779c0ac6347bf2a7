# One cut-off authority made `status` discard the other eight

Found by a model that tested the operator's commands on real processes.

## How it showed

The first authority had missed the replacement of a pending hand-over. `status` said that the others contradicted it, and that clients had no usable list.

## Cause

All answers extended one shared chain of hand-overs, so the first answer's pending hand-over counted as settled.

## Fix

Each answer is checked against the network file alone. The account shown is the one whose news (the list, the failures to spare, the alerts and the accused) differs least from the others'. Shared verdicts on the rounds only break ties, since a liar can copy those and still change the news.

## Test

`one_that_missed_a_replaced_handover_discredits_nobody` and `two_liars_in_the_first_seats_neither_hide_an_alert_nor_invent_one` in `crates/lanternway/tests/commands/accounts.rs`.
