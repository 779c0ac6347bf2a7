# A `fetch` across the top of a period settled for the old list

Found by a model that tested clients and connectors on real processes.

## How it showed

On a healthy network it called its list stale, and said that no newer one was found.

## Cause

A refresh read the clock only at its start.

## Fix

If a period has begun meanwhile, it downloads once more.

## Test

`a_refresh_that_runs_across_the_top_gets_the_new_list`.

## Cost

Such a refresh takes a second download.
