# A stalled disk stretched a reply's lifetime

Found by a model that tested caches on real processes.

## How it showed

With each `fsync` taking 4 s, a proxy served the old list for half of the next period. Clients' deltas waited for the disk too.

## Cause

The lifetime was worked out before the body was awaited, and the thread that builds bodies also syncs the disk.

## Fix

The lifetime is worked out just before the head is sent. A cache builds the delta from the previous document before it writes the new one.

## Test

`a_reply_that_waited_past_the_end_of_its_period_is_not_kept`.
