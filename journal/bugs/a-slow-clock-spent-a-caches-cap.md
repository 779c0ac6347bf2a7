# A slow clock spent a cache's monthly cap

A model that ran capped caches under false clocks found this. Release 0.6 has it too.

**How it showed.** An empty cache whose clock was 20 hours slow downloaded and refused the list about once a second. With 8,000 relays and a cap of 1 GB it closed after 150 s, for four days, and no client had come.

**Cause.** A list of the far future is refused only once it has been verified, and nothing remembered that.

| Option | Verdict |
|---|---|
| Refuse by the reply's header | The body is already on its way, and the cache would no longer have proof that it is behind |
| Ask nobody for a while | One liar with such a list could keep a cache from all true ones |
| **Leave that source alone for half a period, or until the clock has moved** | Chosen |

**Test.** `a_cache_with_a_slow_clock_does_not_keep_fetching_the_list_that_it_refuses`.

**Cost.** After the authorities' own clocks were far ahead, a cache that isn't restarted may get the first true list half a period late. The runbook restarts it. A slow cache still takes two lists a period from each source.
