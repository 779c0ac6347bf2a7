# An idle cache had turned requests away as busy

Found by a model that tested the health pages in a browser.

## How it showed

Its page counted 14.

## Cause

Refusals while it caught up went into the same counter.

## Fix

They have a counter of their own, `early`.

## Test

`a_cache_with_an_old_disk_answers_no_client_until_it_has_caught_up` in `crates/cache/tests/daemon/following.rs`.
