# Relays' offline keys

## The problem

A relay's identity key signed each descriptor and each answer to a probe, so it had to be on the host. Its thief could retire the relay, or sign the highest revision there is and so keep the entry for good.
The family key was on every host of the family.

## The design

A family's consent is one signature on the relay's identity, so it can be made anywhere, and authorities needed no change for it.

The identity key certifies a signing key, with an expiry and a *last revision*. A descriptor of version 4 carries the certificate, and so does a header of each answer to a probe.
The merge, the document and the clients are unchanged.

An expiry alone is not enough. The thief would sign revision 4,294,967,295, and the owner could then upload nothing until the entry had been dropped, and its age lost.
So a key's last revision is the time 400 days after its issue, plus 65,536, and at least that much above the last key's. That needs no memory, unless two keys are made within 18 hours.

- An ordinary renewal goes on signing the authorities' time, so promise 3's order holds for it.
- A key that is made with `--revoke` starts above all earlier keys' last revisions. The rule that the highest revision wins then shuts them out at once. Its agent counts on from there, with only its folder's order, until the time catches up.
- A thief who jumps to its own last revision is shut out by any renewal.

| Other option | Why not |
|---|---|
| A range of 65,536 revisions for each day's serial number, as first built in a8558542 | Revisions have since become times. Every relay with a signing key would be a counter for good, and would lose promise 3's order between folders |
| A serial number in the entry, which outranks the revision | Each renewal would revoke, and the order would hold even after a theft. But the merge, departures, late uploads, refusals and the verifier all compare one number, and each would need two. Only reasoned |
| List the signing key in the annex | It saves one signature check for each probe, but changes the merge, and needs rules for a key that is acknowledged and not yet listed |
| Sign descriptors offline, and delegate only probes | Addresses and onion keys change unattended, and a descriptor's date lasts two hours |
| Make the signing key on the host | Each renewal would take two journeys, and a key and its certificate could be mismatched |
| Read Tor's own signing certificate | It bounds no revision, and names no network |

## Three hazards of the first build

1. It admitted such descriptors from merge version 5 on. Release 0.5.1 runs that version and can't read them, so one upload could get a certificate that three authorities couldn't read. The gate is now version 7.
   A late upload passes it even after an order back, since it has a receipt.
2. An owner had to outrank a thief under a rule on dates. That rule went when revisions became times, and the ranges above replace it.
3. What a key may say was checked only at admission, while other paths take a good signature as the relay's word. Now a descriptor that its certificate doesn't allow can't be read at all. Only the expiry by the clock is left to admission.

Reading the ledger showed one more hold: a thief could spend the relay's 16 new revisions after each document. So the first revision under a later certificate has room of its own.

## What is left

- Until the owner uploads, the thief can move the relay or have it leave, and so cost it flags and age. It can also spend its range's budget, and so race the owner for each list's room. The identity key can always retire the relay.
- A list that has dropped a relay forgets its revision in time, so a stolen key counts again until it expires. [Merge version 8 mends that](../bugs/a-revocation-was-forgotten-with-its-relay.md).
- A replaced key still answers probes until it expires, but only at the address that the owner has listed.
- Each voiding puts revisions a year ahead, so a key must be renewed soon after one.
- A relay that has been in a family can't be put out of it, except by a new family key.
- Each probe of such a relay costs an authority one more signature check, which is not batched. That was not measured.
- A cache's identity key can't be offline.
