# A second entry at a guard's address unsealed its requests

Found by a model that reviewed the client.

## How it showed

With a keyless entry at the same address, the client sent `GET /v1/update/98`.

## Cause

Caches are known by address, and the last entry won.

## Fix

An entry without a key yields to any that has one. An address that runs under two keys isn't used.

## Test

`a_keyless_entry_at_a_guards_address_does_not_unseal_its_requests` and `nothing_is_sealed_to_a_second_key_at_a_caches_address`.

## Cost

Someone on a cache's host can keep clients away from it.

## What I rejected

Keeping guards by identity would change the stored file, and a new client could still draw the false entry.
