# A busy cache behind a proxy lost its weight

A model that tested release 0.5 kept a cache busy behind the manual's nginx. Eight lists in a row gave it weight 0. The cache knew a test download by its sender's address, and behind a proxy that is always 127.0.0.1.

A request from the cache's own host that has the prober's header now counts as a test. All of those share what one server may have. Existing proxies need no change. The test is `a_busy_cache_behind_a_proxy_passes_its_test_downloads`.

**Imitations.** Anyone can send that header through the proxy, and so take that share. Requests whose last forwarded address is an authority's or a fallback's now have a second share. A proxy that doesn't set the address passes on a forged one, so they all have that one share, and a forger gains no more.
The manual's nginx now sets it. The test is `strangers_cost_a_cache_no_test_download_if_its_proxy_says_who_asks`.

Through a proxy that forwards no address, an imitation had the very bytes of a test. So [authorities now sign their tests](strangers-imitated-the-authorities-tests.md).
