# A forged 404 turned a sealed server into a plain mirror

**Found by** a model that read the code. Another showed it on real processes.

**How it showed.** A client had `--from` and an authority's URL. A redirect made nginx answer in its place, with 404 to the sealed question. The client then asked for `v1/list/4/list-3.bin` in plain text, which shows the bucket of its lag. A running client kept that address as a mirror, and asked it first from then on. No false list could come of it.

**Cause.** A mirror at the root of a plain web server is written like a cache, so a 403 or 404 made the client guess at one. The guess didn't look at the server's key.

**Fix.** The rule for a refused question now holds for the guess too.

| The server's key is | The client |
|---|---|
| In the network file, or a usable list | Never asks it as a mirror |
| Only in an expired list | Asks as a new client does, since a mirror may have replaced the cache |
| In a list that comes after the guess | Forgets the guess, for annexes too |

**Cost.** A mirror that takes over the very address of a fallback with a key must be named with a path, or by `https`.

**Tests.** The four of `mirrors::guesses`, which all failed before.
