# A dead relay stayed `Running` behind a router's error

Found by a model that reviewed the list's flags, weights and merge.

## How it showed

Relays for which a router answered "network unreachable" or "administratively prohibited" still had `Running` and `Guard` 28 documents after they stopped.

## Cause

The prober took every error but four for its own host's, so all nine abstained. The far side chooses which error comes. The test download erred the other way, and blamed a cache for local errors.

## Fix

Whose fault it is now follows from when the error comes, and not from its number. The prober abstains only if `socket` or the non-blocking `connect` fails at once. Probes and test downloads share that code.

## Test

`only_a_connection_that_this_host_cannot_begin_is_not_a_failure` covers both sides on loopback. An ICMP error takes a router, so only the reproduction with namespaces, `dead-relay-stays-running.py`, shows the first fault.

The cost is that an authority whose own router says "unreachable" now records failures, which made [its own outages](an-authority-voted-its-own-outage.md) matter more.
