# Strangers imitated the authorities' tests

Models found three faults with one cause: a cache knew a probe or a test download only by a header that anyone can send, or by its address.

- Behind a proxy that forwards no address, imitations took the tests' share, and [cost the cache its weight](a-busy-cache-behind-a-proxy-lost-its-weight.md).
- 36 imitators filled the list of hosts that [a narrow door spares](a-busy-cache-dropped-probes.md).
- A restart emptied that list, so a cache that started in a crowd dropped the probes that would have filled it.

**Fix.** An authority signs a *pass* for each probe and test of a listed cache. Each seat then has a share of its own, and one spared host in each family, which the cache stores. The pass names the cache's identity. Its sealing key would not do, since another cache can list the same one and so collect passes.

Caches of release 0.6 ignore the header. Bare claims count as they did, for that release's authorities, so the first two faults remain until enough of those have upgraded.

**Cost.** An authority makes one signature for each probe or test of a cache, and none for relays. A stranger can make a cache check a pass, much as he could already make it sign a probe's answer.

**What remains.** A cache that has lost its data folder, or an authority that has moved, has the crowd's odds until its first handshake gets through.

**Tests.** `a_cache_behind_a_proxy_passes_its_test_downloads_though_strangers_claim_them`, `a_proved_prober_is_spared_beside_any_number_of_false_ones_and_from_the_next_start_on`, `only_a_cache_is_shown_a_pass_and_only_its_own` and `a_start_knows_the_hosts_that_were_stored`.
