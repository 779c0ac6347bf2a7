# One prompt denial cut slow honest sources off

Found by a model that reviewed the client.

## How it showed

Honest servers took 3 s, one liar said that it had nothing newer, and ten refreshes failed. At 32 kbit/s no delta of 15 kB got through.

## Cause

After any denial, a question was dropped after 660 ms and a short body after 2.6 s.

## Fix

A late source is still replaced at that time, but is listened to until the limit on silence. The client stops waiting only after three denials, after two if it lacks only the newest list, or after one in a poll while it has a usable list. A short body that fills the link is never dismissed.

## Test

`one_prompt_denial_does_not_cut_slow_honest_answers_off`, `two_prompt_denials_do_not_cost_a_client_a_second_period` and `one_guard_that_denies_the_list_does_not_cut_every_short_delta_off_on_a_slow_link`.

The cases of one and two denials were [fixed later](prompt-denials-kept-a-client-a-period-behind.md).

## Cost

A download that hears few denials and has silent sources lasts 10 s, where it took about one.

## What I rejected

Simply waiting longer would have cost 10 s for each pair of dead fallbacks, since a late one held its place among the eight witnesses.
