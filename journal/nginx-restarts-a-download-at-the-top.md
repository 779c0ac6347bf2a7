# Behind nginx, a snapshot's download begins again at the top

Found by a model that tested the newest fixes to clients on real processes. It is still open, and release 0.3 has it too.

## How it showed

All fallbacks were behind the manual's nginx. A download of 0.6 periods read 328 kB for a snapshot of 176 kB. On a line that needs 1.4 periods, `fetch` hadn't ended after nine. In a later run it ended after five, where the caches' own ports take three.

## Cause

[A range names its period in a header](a-snapshot-began-again-at-the-top.md), which counts only beside `Range`. Nginx drops `Range` and keys its store by the URL, so the range comes from the new list.

## What could fix it

No fix has been tried yet. The period could go in the URL's query, which older servers ignore, and the reply would need a lifetime, so that a proxy stores it and cuts ranges from it. That must be tried behind nginx, Varnish and Squid. `Vary` looks unsafe, since a proxy that ignores it would give an old snapshot to every new client.

## Test

`nginx_restarts_download_at_top.py` shows it.
