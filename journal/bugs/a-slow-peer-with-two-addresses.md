# A slow peer with two addresses was never linked

**Found by** a model that tested the fixes to keys and rounds on real processes. A peer lay 1.1 s away, and a pending hand-over gave it a second address. It was never linked.
Release 0.3 passed, so [an earlier fix](an-old-address-won-every-race.md) had caused it.

**Cause.** A handshake's time doubles only if the next follows soon. The other address's head start always made it too late, so the time stayed at two seconds. A quick refusal at the other address reset it too.

**Fix.** The head start is not counted, and a refusal leaves the time as it was.

**Test.** `a_peer_with_two_addresses_is_linked_though_its_handshake_is_slow`.

**Cost.** None.
