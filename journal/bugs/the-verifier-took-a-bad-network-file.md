# `verify.py` took network files that the product refuses

Found by a model that tested caches and clients.

## How it showed

It accepted `format = 2`, a reversed `[[void]]` and a misspelt `[[viod]]`. With the last two it accepted a void period's document.

## Cause

It read the keys that it needed, and checked none.

## Fix

It refuses unknown and missing keys, another format, a bad run of void periods, an unsound quorum and a repeated member. It still doesn't check addresses and sealing keys, which no verdict depends on.

## Test

`test_a_network_file_that_the_product_refuses_is_refused`.

## Cost

None.
