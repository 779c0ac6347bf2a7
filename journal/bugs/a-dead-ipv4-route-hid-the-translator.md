# A dead IPv4 route hid the translator

**Found by** a model that tested release 0.6.

**How it showed.** On a network with only IPv6, a host that had given itself a link-local IPv4 address and a default route got no list.

**Cause.** NAT64 was tried only after an immediate lack of a route or an address. Here connections timed out, or failed later.

**Fix.** The translator is also tried after "No route to host", and beside any connection that is silent for a second. Datagrams give no error, so they go to it at once from a link-local address.

The same script, with a name server that took 2 s, showed a second way: the look-up was given up after one. It now has seven.

**Tests.** `an_ipv4_route_that_leads_nowhere_does_not_hide_the_translator` and `a_name_server_that_loses_a_question_does_not_hide_the_translator`.

**Cost.** Any host may look up `ipv4only.arpa` when a public server is silent, at most once in ten seconds. One with no IPv4 and a silent name server fails six seconds later.
