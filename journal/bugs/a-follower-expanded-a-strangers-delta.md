# A follower expanded a stranger's delta to the format's limit

Found by a model that reviewed the public port.

## How it showed

A reply of 4.8 MB from a listed cache took a follower from 33 to 133 MiB.

## Cause

The limit covered the bytes received, and not those rebuilt.

## Fix

The same limit is given to the decoder.

## Test

`a_listed_cache_cannot_make_a_follower_rebuild_many_times_its_list`.
