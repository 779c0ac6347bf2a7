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
