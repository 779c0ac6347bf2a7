# A heavier twin hid a guard from clients of maps

**Found by** a model that [reviewed maps](../design/a-review-of-maps-and-key-proofs.md).

**How it showed.** A second relay was listed at a guard's address and port, with more weight. The guard's proof then failed, and the client went on to its next guard. If the twin had an IPv6 address of its own, paths led there.

**Cause.** Only the heaviest entry at the address stood for the guard.

**Fix.** An entry with all the stored addresses comes first. Once the program passes over it, each other guard with just those addresses is offered before the next guard. Accepting any of their proofs would have saved a connection, but the path would have been kept apart from the wrong family.

**Cost.** One failed handshake for each twin. Outside Rust, twins that have only IPv6 [share an id](an-id-passed-to-another-relay.md), and are passed over together.

**Test.** `a_heavier_twin_neither_hides_a_guard_nor_leads_its_client_to_another_address`, which failed first.
