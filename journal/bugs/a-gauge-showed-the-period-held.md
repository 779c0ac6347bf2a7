# A gauge showed the period that a sealed client held

Found by a model that reviewed the public port.

## How it showed

The step in `archive_reply_bytes` gave a client's exact lag, in three tries of three.

## Cause

The gauge included the asker's own delta, which is built only when it is asked for.

## Fix

It leaves out clients' deltas. Rounding would still have leaked at each boundary. The time that a plain request takes can still show whether a delta was built lately.

## Test

`the_metrics_do_not_tell_apart_two_lags_of_one_bucket`.
