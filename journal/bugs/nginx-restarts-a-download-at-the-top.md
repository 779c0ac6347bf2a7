# Behind nginx, a snapshot's download began again at the top

Found by a model that tested the newest fixes to clients on real processes. Release 0.3 has it too.

## How it showed

All fallbacks were behind the manual's nginx. A download of 0.6 periods read 328 kB for a snapshot of 176 kB. On a line that needs 1.4 periods, `fetch` hadn't ended after nine. In a later run it ended after five, where the caches' own ports take three.

## Cause

[A range named its period in a header](a-snapshot-began-again-at-the-top.md), which counts only beside `Range`. Nginx drops `Range` and keys its store by the URL, so the range comes from the new list.

## Fix

The period is in the URL's query, which older servers ignore. The reply may be kept for a year, since a period has one list, and nginx cuts ranges only from what it may keep. A request for a list that is
expired or not yet in use gets the one in use, and that isn't kept. `Vary` was ruled out, since a proxy that ignores it would give an old snapshot to every new client.

## Cost

A proxy may hold each snapshot twice, and keeps old ones until it needs the room.

## Test

`the_blocks_of_a_snapshot_are_served_for_as_long_as_its_list_is_usable`, and the tests behind nginx, Varnish and Squid in `proxies.rs`. The tester's script passed, and was removed.
