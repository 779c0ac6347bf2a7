# Pulls of 25 bytes used up the refusals

Found by a model that reviewed the public port.

## How it showed

Beside a flood of short pulls for another period, an honest question got neither a refusal nor a token.

## Cause

One of the two paths that answer an unproved pull charged the refusals' share whatever the pull's length.

## Fix

The share is chosen once, by the pull's length, for both paths.

## Test

`short_unproved_pulls_for_another_period_do_not_use_up_the_refusals`.
