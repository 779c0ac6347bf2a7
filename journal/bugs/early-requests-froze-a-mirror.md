# Early requests froze a mirror behind a proxy

A model that tested the unchanged programs found it. A stranger's 68 requests to Varnish left a running client without a list.

**Cause.** The query that gets past a proxy was the mirror's time, so anyone could have the present index kept under the coming seconds' queries.

**Fix.** The query is random. Clients that poll in the same second no longer share a reply, so while a list is late each poll reaches the origin, as does the request for a recipe that follows it.

**Test.** `a_stranger_who_asks_a_proxy_early_hides_no_list`
