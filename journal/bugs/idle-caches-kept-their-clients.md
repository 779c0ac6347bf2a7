# Caches that served nothing kept their clients for three periods

Found by a model that reviewed the project's records.

## How it showed

2,048 caches that were listed as old and served nothing took up to 99.75% of clients for three periods.

## Cause

They had over half of the capacity, so every authority doubted its own network.

## Fix

Failed test downloads are believed as soon as any cache passes. A cache that serves only the authorities still passes, since their addresses are public, and that stays a stated limit.

## Test

`caches_with_most_of_the_capacity_lose_it_at_once_unless_none_serves`.
