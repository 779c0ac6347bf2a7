# A hinted cache that ignored ranges was blamed

Suspected by a model that tested caches and clients, and shown by the one that fixed it.

## How it showed

nginx answers a range with the whole snapshot when it may not store it. A new client reported such a hinted cache as having sent something else than was asked for.

## Cause

A whole snapshot was taken as an answer only from a source that had given the outline.

## Fix

A hinted cache that sends one is left, with no fault recorded.

## Test

`a_hinted_cache_that_sends_the_whole_snapshot_for_a_range_is_not_blamed`.

## Cost

None.

## What failed

At first I only dismissed it, and a lying cache could then be hinted at again. `whatever_the_hinted_caches_and_three_fallbacks_do_an_honest_fallback_gives_it_within_seconds` showed that.
