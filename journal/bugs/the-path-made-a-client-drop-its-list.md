# The path could make a client with a slow clock drop its list

Found by a model that reviewed the project's records.

## How it showed

The fallbacks had no keys, and the path answered for them with the client's own time. The client gave up the current list. That happened with keys for the authorities in the network file too.

## Cause

A plain `Date` header counted as a witness's word. [An earlier entry](steered-to-a-server-without-a-key.md) held that nothing better is to be had without keys in the file. But the list that is in doubt has the authorities' keys, under their signatures.

## Fix

Where the file or that list has a key for an authority, more than `liars` servers must agree under seal. If the fallbacks can't, the authorities are asked, under the file's keys and then under the list's.

## Test

`the_path_can_not_make_a_client_drop_its_list_if_the_authorities_have_keys`.

## Cost

Such a client asks up to eight authorities, twice, before it drops a list. One that can reach only servers without keys keeps a true list of the far future until it gets a network file that voids it.

## What is left

If neither the file nor the list has a key, no answer is authenticated. The client then gets the same bytes as one that truly holds a list of the far future, and that one must drop it or be shut out until its date.
