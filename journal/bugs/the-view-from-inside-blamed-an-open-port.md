# The view from inside blamed an open port

A model found this. The fix comes from commit a8558542, and so does any figure below.

## How it showed

Behind a router that doesn't loop packets back, an agent whose probe port was closed blamed the relay's own port, which was open. A cache or an authority there showed a problem for good, and its `unreachable_ways` stayed above 0.

## Cause

Each connected to its own public address, and took a failure for what outsiders see.

## Fix

The agent also connects to its own probe port, which it knows to be listening. It blames the relay's port only if that control passes. Otherwise it goes by the probes that have arrived: with too few it names the probe port, and with enough it points to the relay's.

A server's failed check is excused if it fails at every address, and a client has come by that protocol since the failure began, and within the hour. Counting only clients left TCP a problem on a real network, since they all came by UDP, so connections from authorities and caches count too. A wrong key is never excused.

## What remains

A server with a working IPv6 address, and an IPv4 address behind such a router, still showed a problem, until [a later fix](an-operators-own-visit-proved-a-port-open.md).

## Tests

Those in `crates/announce/src/reachability.rs` and `crates/server/src/checkup/view.rs`.
