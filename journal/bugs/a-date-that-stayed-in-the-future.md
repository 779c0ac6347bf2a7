# The `date` header stayed in the future

Found by a model that tested caches on real processes.

## How it showed

After a server's clock had been an hour ahead for two seconds, every reply had that date.

## Cause

Hyper renews its cached date only when the system's clock passes it.

## Fix

The server writes the header itself, from the clock that it goes by.

## Test

`the_date_follows_the_servers_clock_back`.

## What my first fix broke

I also turned hyper's header off. A model that tested the fix found that replies 400 and 431, which hyper makes itself, then had no date. Hyper adds its own only where there is none, so it is on again: `a_request_that_is_not_http_is_refused_with_a_date`.
