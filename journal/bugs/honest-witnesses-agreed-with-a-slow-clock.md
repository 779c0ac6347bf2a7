# With short periods, honest witnesses agreed with a slow clock

Suspected by a model that reviewed the client, and shown by the one that fixed it.

## How it showed

At periods of 2 s, a client whose clock was 6 s slow gave up the current list as one of the far future.

## Cause

A witness agreed within a period and five seconds, either way. The five seconds are for rounding and delay.

## Fix

Those only make a server's word earlier than its clock. So a later word agrees only within a period, less the second that rounding may have taken.

## Test

`honest_witnesses_do_not_agree_with_a_clock_that_is_periods_slow`.

## Cost

None.
