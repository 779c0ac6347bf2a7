# `status` passed a cache that served no list

**Found by** a model that tested the unchanged programs.

**How it showed.** The only fallback's clock was ten periods fast. Clients got nothing from it, and `status` said that it had a current list.

**Cause.** Authorities asked a cache only what it held.

**Fix.** They also ask for the head of the list in use, as a client would. That is one more request to each of up to 48 caches in a period.

**Test.** `a_cache_that_holds_the_list_and_gives_clients_none_does_not_keep_up`.
