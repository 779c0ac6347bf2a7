# A rejected cache turned green

Found by a model that tested the health pages in a browser.

## How it showed

When it regained `Running`, its page said that all was well, though it lacked `Valid`.

## Cause

Any change of flags overwrote the finding, and the agent doesn't repeat a reason that still holds.

## Fix

Flags that leave it unusable overwrite nothing, and the page reads the cache's entry in the list in use.

## Test

`a_cache_is_not_well_while_the_list_in_use_keeps_clients_away` in `crates/cache/tests/daemon/health.rs`.
