# A client with only IPv6 got no annex

Found by a model that tested clients and connectors on real processes.

## How it showed

Lists came, and every request for an annex failed.

## Cause

Only a server's first address was dialled.

## Fix

The second is tried when the first fails or is silent.

## Test

`the_annex_comes_from_a_caches_second_address_when_the_first_fails`.
