# What servers still learn of a client's kind

**Found by** models that reviewed [maps](../design/a-review-of-maps-and-key-proofs.md), [the browser](../design/the-client-in-a-browser.md) and [plain answers](a-plain-answer-finds-the-period-held.md). Each test that is named below is expected to fail.

**An expired map** makes only a client of whole lists ask for the list. We had both kinds leave such a map unused, and their requests became equal. But a fast clock was then no longer named as the cause, and nothing was held for when it was set right. That is a common fault, so the change was taken back. The test is `an_expired_map_draws_the_same_requests_from_both_kinds_of_client`, and the one after it is what the attempt broke.

**A browser names the page's site.** In Chromium 156, a worker from a `data:` URL did send `Origin: null`. But the manual's `worker-src 'self'` refused that worker, and it couldn't read from the page's own server without CORS. Pages that follow the manual would get no list. [It was fixed later](servers-learnt-a-pages-site.md).

**The pace of tries.** In a simulated hour, a client with a usable list tried a failing server 12 or 13 times, and one without 84 to 88 times. We gave both the shorter limit of a minute. The test's difference went, and the client's other tests passed. But every client with a list would then try servers that have failed about seven times as often, and polls after a denial would still differ. [That price](../design/proofs-of-the-limits.md#the-pace-of-a-clients-tries) wasn't tried on a crowd, so the change was taken back. The test is `the_pace_of_tries_does_not_show_whether_a_list_is_held`.
