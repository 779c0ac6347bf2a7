# The Python verifier accepted a void period

Found by a model that reviewed the client, and by a model that tested the client and its libraries on real processes.

## How it showed

It accepted a document that the product refuses. It also refused good ones if the genesis had no quotes, or the period was spelled as `1 minute`.

## Cause

The format's steps left out `void`, and the verifier read only the spellings that the product writes.

## Fix

The steps and the verifier have `void`, and the verifier reads the other spellings.

## Test

`test_the_document_of_a_void_period_is_refused`, `test_a_period_may_be_spelled_as_the_product_allows`, `test_the_genesis_needs_no_quotes`.
