# A test download was expanded to the format's limit

Found by a model that reviewed the public port.

## How it showed

One cache's reply held the prober's thread for 116 ms in place of 12.

## Cause

The prober bounded the bytes received, and not those rebuilt.

## Fix

It rebuilds at most twice the true list. Once the list was too little: the decoder reckons 160 bytes for an entry, and refused a true list of short lines.

## Test

`a_listed_cache_costs_the_prober_little_more_than_the_true_list_does`.
