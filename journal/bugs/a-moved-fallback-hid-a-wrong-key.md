# A fallback whose name was corrected hid a wrong sealing key

A tester, a model, found it on real processes.

## How it showed

It was listed, and every line of `/health` said ok until a restart.

## Cause

It worked out once, at its start, which fallbacks it is. It had no address then.

## Fix

It does so again whenever its address changes.

## Tests

`a_cache_that_moves_to_a_fallbacks_address_checks_that_ones_key` failed first.
