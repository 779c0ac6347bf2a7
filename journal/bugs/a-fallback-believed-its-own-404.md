# A fallback believed its own 404

Found by a model that tested caches and proxies on real processes.

## How it showed

A fallback that the network file names by a host name lost its route while it started, and opened at once without its history.

## Cause

It left only its IP address out of its sources, so it asked itself by name, and took the 404 for another fallback's word.

## Fix

A server that hasn't caught up answers `/v1/before/N` with 503 where it lacks the parent, as it already did for `/v1/next/M`. That covers every alias of its own, and two fallbacks that start together.

## Test

`a_fallback_that_asks_itself_by_name_does_not_believe_that_its_history_is_lost`.

## Cost

A cache whose gap only starting servers share waits a period before it opens.
