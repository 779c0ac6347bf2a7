# A cache on a slow clock gave a lifetime of decades

Found by a model that tested caches on real processes.

## How it showed

A cache that booted 20 years behind gave its oldest document with `max-age=630719990`, and the proxy served it long after it had expired.

## Cause

The lifetime ran to the end of the target's period by the cache's clock, with no bound.

## Fix

Nothing is published further ahead than the next period. So a server that holds a later document, or would give a lifetime of over two periods, has a clock that can't be trusted, and says `no-store`.

## Test

`nothing_is_kept_on_the_word_of_a_clock_that_is_behind`.

I did not shut the gate in that state. The same state follows when authorities sign ahead of time, and the cache's clock is then the right one.
