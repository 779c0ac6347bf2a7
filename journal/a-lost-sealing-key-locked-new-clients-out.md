# A new identity at an old URL locked new clients out

Found by a model that tested the operator's tools.

## How it showed

An authority was handed to a new identity at its old URL, and its old keys were destroyed. A client with the first network file, which reached no other server, got no list.

## Cause

The file's key was the only way to ask, and the refusal isn't authenticated, so the client never did without it.

## Fix

A client that has no usable list, and nobody left to ask, sends such a witness one plain `GET /v1/update/0`. The path can bring that about, so it must gain nothing:

- The request names no period. That the client has no usable list already shows in its bucket of lags.
- The answer counts as a hinted cache's. It denies nothing, confirms no stale list, tells no time and lifts no size limit.
- No outline is asked for, so no hint can make the client dial anyone.
- What is left is a signed list. The path could already send one of those in place of a snapshot's range, which is plain.

The list has the new key, so the next request is sealed. The script that showed the fault now exits with 0.

## Test

`a_witness_that_has_lost_its_key_gives_a_client_with_no_usable_list_a_snapshot`, `no_witness_is_asked_without_its_key_while_another_has_a_usable_list` and `what_comes_without_a_key_confirms_no_list_and_no_clock`.

## Cost

That witness sends the whole snapshot itself. A first list of over 6 MiB of text can't come this way, and clients of 0.3 stay locked out, so a newcomer should still keep the old key.
