# Fetching ahead showed a far client to witnesses and authorities

Found by a model that reviewed the client.

## How it showed

At 800 ms on streams, 100 clients made 208 connections to witnesses while nothing failed, 104 of them to authorities.

## Cause

The last call before the top looked only at the time.

## Fix

It also needs a source that has failed, refused, denied the list or been late, or an update that will miss the top. It asks the authorities only if the fallbacks have failed.

## Test

`a_far_client_that_fetches_ahead_is_seen_by_no_witness_while_nothing_fails`.
