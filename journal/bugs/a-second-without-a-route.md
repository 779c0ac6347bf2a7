# A cache that lost its route for a second opened without its history

Found by a model that tested caches on real processes.

## How it showed

It opened with two documents, and didn't ask again for up to twelve periods.

## Cause

Errors that come at once used up every source in a moment, and a failure was taken for a gap that nobody can fill.

## Fix

The gate waits until the history is whole, an authority or a fallback has answered 404, or a period has passed. Any gap is tried again with a back-off, which replaces the rule of every twelfth period.

## Test

`a_cache_that_loses_its_route_for_a_moment_opens_with_its_history_and_gets_the_rest`, and `a_gap_that_its_sources_share_does_not_keep_a_cache_closed_and_is_filled_once_they_can`.
