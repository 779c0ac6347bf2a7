# A proxied cache always showed a problem

A tester, a model, set a cache up behind the manual's nginx. Its page said for ever that UDP failed, and `unreachable_ways` stayed at 1.

A cache that listens on loopback and announces another address can be reached only through a proxy. While TCP works there, it now says nothing of UDP. The test is `a_cache_behind_a_proxy_misses_no_datagrams`.
