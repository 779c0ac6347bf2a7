# Servers that stall late hold a new client for minutes

**Found by** a model that tested the fix for [trickles](trickles-showed-a-new-client-to-sixteen.md), on real sockets. It is open.

**How it showed.** A new client fetched through a SOCKS proxy. The first twelve servers that it dialled sent 2.5 or 3 kB/s, and fell silent once about nine tenths of the snapshot had passed. Two minutes later none of ten such clients had a list, or had asked an authority. Left to run, five took 178 to 579 s. Those of release 0.6 took 135 to 339 s. If the twelve never fell silent, clients took 36 to 50 s.

**Test.** `caches_that_trickle_and_then_fall_silent_hold_a_new_client_for_under_two_minutes` is expected to fail. In virtual time its first client takes 213 s, and asks the first authority at 208 s.
