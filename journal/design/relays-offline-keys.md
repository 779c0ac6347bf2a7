# Relays' offline keys

## The problem

A relay's identity key signed each descriptor and each answer to a probe, so it had to be on the host. Its thief could retire the relay, or sign the highest revision there is and so keep the entry for good.
The family key was on every host of the family.

## What the format already allowed

A family's consent is one signature on the relay's identity, so it can be made anywhere. `family.cert` holds it, and authorities needed no change. It doesn't expire as Tor's does, since it is of no use without that identity.
For the identity key there was no such room, because authorities checked both signatures against that key alone.

## The design

The identity key certifies a signing key, with a serial number and an expiry. A descriptor of version 4 carries the certificate, and so does a header of each answer to a probe.
Authorities take it from merge version 5 on, as they take [extras](room-in-descriptors.md). The merge, the document and the clients are unchanged.

An expiry alone is not enough. The thief would sign revision 4,294,967,295, and the owner could then upload nothing until the entry had been dropped, and its age lost.
So a certificate reaches only the revisions below 65,536 × (serial + 1), and an agent starts at 65,536 × serial. The rule that the highest revision wins then revokes the old key at once.

Reading the ledger showed one more hold. A thief could spend the relay's 16 new revisions after each document, and its range would last 170 days of hourly periods. So the first revision under a later serial number has room of its own.

These other options were only reasoned about.

| Option | Why not |
|---|---|
| List the signing key in the annex | It saves authorities one signature check for each probe, but changes the merge, and needs rules for a key that is acknowledged and not yet listed |
| Record revoked serial numbers in the document | More state that strangers can grow. It would only add protection after an entry is dropped |
| Sign descriptors offline, and delegate only probes | Addresses and onion keys change unattended, and a descriptor's date lasts two hours |
| Make the signing key on the host | Each renewal would take two journeys, and a key and its certificate could be mismatched. Now they are one file |
| Read Tor's own signing certificate | It has no serial number, and names no network |
| Count serial numbers from 1 | An offline folder from a backup would make keys that are outranked already. The day's number needs no memory, and lasts until 2149 |

## What I had wrong

The first agent took up a signing key as soon as it saw one. During an upgrade, authorities of release 0.4 would have counted its answers as false, and the relay would have lost `Running`.
It now stays with its identity key until a list has merge version 5. It also blamed `family.cert` for another relay's `signing.key`, which the test on real processes showed.

## What was shown

Nine authorities of release 0.4 were founded by hand, with `production-rules`. A host's agent took over a folder of 0.4 and was given a signing key, which it declined by name. The authorities then upgraded one at a time.
That relay and one with an agent of 0.4 were `Running` in each of those lists, and the signing key came into use with the first list of version 5. Fifty more relays then ran with signing keys alone.
A key of 18 s drew its warning at 12 s. Its relay alone lost `Running`, and returned after a renewal with no restart. A client of 0.4 fetched the list, and the audit found a receipt of version 4 honoured.

Each of the ledger's five rules was switched off in turn, and a test in `relay_certificates.rs` failed each time.

## What is left

- Until the owner uploads, the thief can move the relay or have it leave, and so cost it flags and age.
- A list that has dropped a relay forgets its revision, so a stolen key counts again until it expires.
- A replaced key still answers probes until it expires, but only at the address that the owner has listed.
- A relay that has been in a family can't be put out of it, except by a new family key.
- Each probe of such a relay costs an authority one more signature check, which is not batched. That was not measured.
- A cache's identity key can't be offline.
