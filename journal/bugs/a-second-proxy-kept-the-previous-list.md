# A second proxy behind nginx kept the previous list

Found by a model that tested caches and proxies on real processes.

## How it showed

With Varnish or Squid in front of the manual's nginx, clients got the previous list for up to a period, and no fault was needed.

## Cause

The lifetime was a `max-age`. Nginx repeats that with a new `date` and no `age`, so the second proxy started the count again.

## Fix

The lifetime is an `expires`, at the last second of the period. There is no `max-age` beside it, since that would win.

## Test

`a_lifetime_ends_with_its_period_however_late_a_proxy_repeats_it`. The tester's chain of real proxies now changes lists on time.

## Cost

Nginx goes by its own clock, so one that is slow keeps a list too long by as much.
