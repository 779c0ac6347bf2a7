# A hinted cache was told the period held

Found by a model that reviewed the client.

## How it showed

It was asked as by a cold client, answered with a delta's blocks, and read the period in the next request.

## Cause

The request for blocks took the job's base, and not the period that the source had been told.

## Fix

Blocks of a delta are refused from a source that was told no period.

## Test

`a_hinted_cache_that_offers_a_delta_is_not_told_the_period_held`.
