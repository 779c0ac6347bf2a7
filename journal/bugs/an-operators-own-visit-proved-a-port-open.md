# An operator's own visit proved a port open

A model that used the status pages found this. The second case was left by [an earlier fix](the-view-from-inside-blamed-an-open-port.md).

**How it showed.** A cache whose `address` led nowhere said "others come over TCP" once its operator had asked `/health` from an address that an authority shared. And a server with working IPv6, and IPv4 behind a router that doesn't loop back, showed a problem for good.

**Cause.** It had one count of arrivals for each protocol, which said nothing of where they came from.

**Fix.** While an address can't be reached from inside, the server looks out for a caller of that family who is neither on this machine nor at that address. It keeps one bit, and no caller's address. Behind a proxy, that takes `proxies` in the configuration.

**Test.** `only_a_caller_of_the_same_family_and_from_elsewhere_excuses_an_address`.
