# The cache's lock shut out a relay's folder, and left its keys' folder open

A tester, a model, found both after [the lock was added](two-caches-shared-a-folder.md). No release had them.

## How it showed

A cache whose `data_dir` was a running relay's folder didn't start. With `data_dir` inside `keys`, the key folder got mode 755.

## Cause

The relay's agent locks the same folder. And `data_dir`, with its parents, was made first.

## Fix

The cache locks the empty folder `cache.lock` in `data_dir`. It locks `data_dir` itself if it can't make that, so a full or read-only disk still doesn't stop it. The key folder is made first.

## Tests

`a_cache_can_share_the_folder_that_a_relays_agent_has_locked` failed first. `the_key_folder_is_private_though_the_data_folder_is_inside_it` came after its fix.

A tester, a model, then started a cache in a running authority's `data_dir`, as release 0.5 also allows. It saw no damage. [That is now refused](a-cache-started-in-an-authoritys-folder.md).
