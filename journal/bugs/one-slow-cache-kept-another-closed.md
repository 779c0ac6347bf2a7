# One slow cache kept a starting one closed

Found by a model that reviewed the public port.

## How it showed

A source that paused 4 s in each reply kept the gate shut for 48 s, beside nine prompt authorities.

## Cause

The history was fetched from one source at a time, and from the same one for as long as it succeeded.

## Fix

The history, the overdue document and the fallbacks share one search (`follow/search.rs`), which asks the next source after a step and keeps whichever wins.

## Test

`one_slow_cache_does_not_keep_a_new_one_closed_for_twelve_of_its_pauses`.
