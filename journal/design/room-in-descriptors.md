# Room in descriptors for capabilities and a second key

## The problem

A descriptor has fixed fields and one spelling, so relay software couldn't announce anything new, and a client could tell what a relay does only by its version.

## What release 0.4 lets through

| Reader | Takes |
|---|---|
| Its parser and codec of documents | Further words on an entry's line, and unknown lines after it, in 4,096 bytes. The codec spells each distinct such text once, at 8 bits a character |
| Its parser of descriptors | Nothing new. An authority of 0.4 couldn't read a certificate that held a new version |
| Its agents | Any receipt, since that has only the digests of the batch's other descriptors |

So documents need no new format, and descriptors do.

## The design

Capabilities are one further word, and so fall into the map, where a path is chosen. The second key is a following line, and so falls into the key proof, and costs a map client nothing.
Neither the codec nor a client's entries changed. A descriptor with either has version 3, and all others keep version 2. An authority takes version 3 only while its newest document has
merge version 5, and from then on one of release 0.4 counts as down in any case.

These other options were only reasoned about.

| Option | Why not |
|---|---|
| Any `name=value` pairs | The map and the proof need them apart, and a relay could then publish any data at clients' cost |
| A bit for each capability | Each new one would need a release of the directory |
| A second key of any length | One for ML-KEM has 1,184 bytes, which is the price of 19 entries. Its hash fits, and the relay can send the key itself |
| Keeping the text in the entry's extension as well as in its profile | Two copies could differ. The profile has it, and the line is joined and split on demand, exactly |
| New fields in the relay library's `Settings` | Programs for 0.4 build that with all of its fields, and would no longer compile |

The two are priced as one shared value, at their text's length and 2, because that is how the codec sends them. A second key so costs 57 bytes where 32 would do, and has its relay's
capabilities spelled again beside it. A later codec can mend that without touching the merge.

## An order back to version 4

I first thought that refusing uploads under version 4 was enough. But the parent then still has extras, and so may a certificate from just before the order.

- Version 4 must drop them, and must not count their loss in an entry's allowance, or it would differ by 2 bytes from the same merge in release 0.4.
- An agent would have taken its entry, which lacks them, for another's. It now uploads without them while the list has version 4, and with them once it has 5.
- An audit would have taken that entry for a broken receipt. That rule was checked only by hand.
- A retirement copied the extras from the relay's last descriptor, and so could be refused just when a key had been stolen. It now has none. This was found by reading.

A network of real processes went from release 0.4 to version 5, back to 4 and up again, while two relays changed their second keys every 2 s and a new one uploaded every 0.5 s.
The nine authorities and the cache had the same 14 lists, the audit found all 43 receipts of the new relays honoured, and the running agents' last keys were listed in the end.

## What was shown

On real processes, with five authorities upgraded and four of 0.4, such an upload was refused. After all nine had upgraded it was listed, and a cache and a client of 0.4 followed by deltas,
and the Python verifier accepted the list. A map client in Python required the capability of its exit, and got the second key from that relay's proof.

## What is left

Any relay can claim any capability. A client draws no new guard for one, but a rare one leads its other hops to the few that claim it.
The last entry's further text holds the `parts` line, and so is sent again in each delta. If that relay has extras, they add up to 188 bytes that no budget counts.
