# A slow clock spent a cache's monthly cap

A model that ran capped caches under false clocks found this. Release 0.6 has it too, and it is open.

**How it showed.** An empty cache whose clock was 20 hours slow downloaded and refused the list about once a second. With 8,000 relays and a cap of 1 GB it closed after 150 s, for four days, and no client had come.

**Cause.** A list of the far future is refused only once it has been verified, and nothing remembered that.

| Option | Verdict |
|---|---|
| Refuse by the reply's header | The body is already on its way, and the cache would no longer have proof that it is behind |
| Ask nobody for a while | One liar with such a list could keep a cache from all true ones |
| Leave that source alone for half a period, or until the clock has moved | Built in 92f09b46, and undone |

That attempt cut the slow cache's traffic from 128 MB to 0.9 MB in 150 s. But a second tester showed that it blamed the wrong server. An authority refers an empty cache to others, and a stranger among those who sent a void list had that authority left alone. A new cache with an old network file then waited half a period. It also failed `a_cache_passes_over_a_document_from_the_far_future`, which waits for a second request. Remembering the server that really sent the list should cure the first, and was not tried.

**Test.** `a_cache_with_a_slow_clock_does_not_keep_fetching_the_list_that_it_refuses` is expected to fail.
