# A busy cache dropped probes

**Found by** a tester, a model. A cache with a long line and 400 tries at a connection a second lost `Running` in three lists of four, if the authorities connected from other addresses than those of their URLs.

**Cause.** [The door](../speed/a-door-that-drops-handshakes.md) spared only the addresses of those URLs, and a probe has 4 s.

**Fix.** It also spares up to 36 hosts whose requests have named a prober within the last hour. Anyone can claim that, and gains what all had before the door. A newcomer takes no earlier prober's place.
So a cache that starts in a crowd, or whose places forgers took first, can still drop such probes.

The documents also said that the cache's own host is spared. Only its loopback addresses are, and they now say so.

**Tests.** `a_herd_narrows_the_door_but_not_for_proxies_or_probers_nor_at_a_host_that_takes_uploads`, and `false_probers_take_no_true_ones_place_and_lose_their_own_once_they_stop`.

[Passes](strangers-imitated-the-authorities-tests.md) have since made this proof against imitators and restarts.
