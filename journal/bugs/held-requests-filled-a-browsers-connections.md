# Held requests filled a browser's connections

**Found by** a tester, a model, as a lead. With 13 tabs and a late list, polls went to the fallbacks. I didn't repeat that run.

**Cause,** by reasoning. A browser opens six connections to a server, for all of a site's tabs. Each tab left a request with its guards, which are the same for all. Polls then waited behind those, and the guards seemed silent.

**Fix.** A page leaves no request. One tab could hold them for all under a Web Lock, but only pages on https have those, and they can't reach caches.

**Cost.** A page learns of a late list at its next poll, as in release 0.6.

**Test.** "leaves no request with a server while a list is late", which failed first.
