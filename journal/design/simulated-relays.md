# Simulated relays that are as hard to encode as real ones

## The problem

The herd's waits depend on the sizes of snapshots and deltas. Relays named `relay1` to `relay8000` on one port would make
both too small, and every figure too good. Real relays can't be used live: nothing may connect to their addresses.

## The model (3c73723)

Tor's consensus of 2025-08-24 12:00 has 8,869 relays with 6,874 nicknames, 684 ports and 23 versions; the microdescriptors
of 2019 have 290 exit policies. So relays belong to operators, who share a name, a version, a policy and often a subnet, and
families grow by preferential attachment. A codec that exploits that likeness gains as it would on real data.

Independent departures at Tor's hourly rate would give several hundred joins a day, where Tor has 124. So three quarters of the
departures fall on a small restless set, and the latest to leave are the likeliest to return.

| Through the real codec | Simulated | Tor's, imported |
|---|---|---|
| Snapshot, bytes a relay, with policies and families | 82.7 | 79.2 |
| Delta at a lag of 1 | 3.2 kB | 2.1 to 3.0 kB |
| At 3 | 6.9 kB | 6.5 to 6.8 kB at lags of 2 to 4 |
| At 24 | 34.3 kB | 23.9 kB |

It errs on the heavy side, most at long lags. That was left, since it makes no figure look better.

## Probes

A listener for each of 80,000 relays would need as many files. The probe's path names the identity, so 128 wildcard
listeners, tied to the loopback device, answer for all of 127.0.0.0/9. IPv6 addresses are unique local and never dialled.

## What it doesn't model

Running authorities judge `Stable` and `Guard` themselves, so of the model's flag changes only `BadExit` reaches a live list.
Live deltas were 2.2 to 2.7 kB in `steady` (78cdd88), within the real range but below the model's own.
