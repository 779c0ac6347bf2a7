# A busy cache behind a proxy lost its weight

A model that tested release 0.5 kept a cache busy behind the manual's nginx. Eight lists in a row gave it weight 0. The cache knew a test download by its sender's address, and behind a proxy that is always 127.0.0.1.

A request from the cache's own host that has the prober's header now counts as a test. All of those share what one server may have. Existing proxies need no change. The test is `a_busy_cache_behind_a_proxy_passes_its_test_downloads`.

**What remains.** Anyone can send that header through the proxy, and so take that share and crowd out the true tests. A forwarded address is no cure by default, since a proxy that doesn't set it passes on a forged one. Authorities would have to sign their tests.
`a_cache_behind_a_proxy_passes_its_test_downloads_though_strangers_claim_them` is expected to fail.
