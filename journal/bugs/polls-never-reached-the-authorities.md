# A running client never got past two lagging and two dead fallbacks

Found by a model that tested the client and its libraries on real processes.

## How it showed

Eight new running clients had no list after five periods, while every `fetch` got it from the authorities.

## Cause

Each poll asks two witnesses and forgets who failed in the last, so none found that too few fallbacks were left. A client without guards also spent half of each poll on the first witness, and never asked every second one.

## Fix

A poll's first witness is one whose turn it is, and one that only stands in for a guard doesn't count. After a poll in which a witness failed, all are asked in one try: at once without a usable list, and else in the next period.

## Test

`a_running_client_gets_past_two_fallbacks_that_lag_and_two_that_are_down` and `the_polls_of_a_client_without_guards_reach_every_fallback`.

## Cost

In an outage with a failing witness, each period's check asks four guards in place of two, and may reach the authorities.

## What I rejected

I first had every client without a list ask all witnesses in one try. That broke the limit on requests in `an_outage_brings_polls_and_one_check_a_period_and_ends_within_five_seconds`, where nothing fails.
