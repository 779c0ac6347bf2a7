# A waiting IPv6 address held up a new onion key

**Found by** a model that tested the agent and running clients.

**How it showed.** In a range that had its share of the list, a relay added an IPv6 address, which had to wait. Its next onion key waited too, and it lost `Running`.

**Cause.** The key that goes alone took every other field that needs room from the last listing, but not the second address.

**Fix.** It takes that too. The probe port stays the new one, since probes must arrive and it takes no room.

**Test.** `an_onion_key_goes_ahead_of_a_new_ipv6_address`.
