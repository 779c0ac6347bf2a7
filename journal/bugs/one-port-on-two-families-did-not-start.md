# One port on two families did not start

**Found by** a model that tested an earlier fix on real processes.

**How it showed.** An authority with `listen` on `0.0.0.0` and `peer_listen` on the same port of an IPv6 address was refused. Release 0.5 runs it.

**Cause.** The check that reboot advice and the start had begun to share took `0.0.0.0` for every address.

**Fix.** It covers only IPv4.

**Test.** `all_of_ipv4_leaves_a_port_free_on_ipv6`, which was written with the fix.
