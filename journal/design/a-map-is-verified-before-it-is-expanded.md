# A map's signatures are checked before its entries are read

## The problem

A newcomer to a list brings 16 raw bytes, but one to a map can cost less than a bit. Each also counted only 53 bytes towards the client's limit, so that one server's word is good for 50,000 relays.
Every new client asks for a map, and learnt only after expanding one that nobody had signed it. So one lying cache could take four times the memory that it could from release 0.4, also in a network without key proofs.

[A review](a-review-of-maps-and-key-proofs.md) made these snapshots. The figures are the growth of the peak resident size while each was decoded, in one run each.

| Unsigned snapshot | On the wire | Under a new client's limit of 6 MiB | Under 32 MiB, with as many entries as fit |
|---|---|---|---|
| A list, with a version for each entry and a family for each two | 1.9 MB | 11 MiB | 52 MiB |
| A map of 118,000 equal entries | 796 B | 20 MiB | 41 MiB |
| The same, with those versions and families | 559 kB | 43 MiB | 89 MiB |

## Options

| Option | Why not, or why |
|---|---|
| Count more for each entry | A map of 80,000 relays would need a second source, and so a round trip more. Not built |
| Count new versions and families | Entries can differ in combinations of a few values, which fills the hash's table of traits all the same. Not built |
| Refuse a map whose header lacks the parameter | A liar writes the header too |
| Send the map's hash in snapshots only | A liar would send a delta |
| **Send the map's hash ahead of the entries, always** | It adds 32 B to each map's delta and snapshot, and a client reads the header twice |

With that hash, the header is enough to finish the document's digest. The client checks the signatures and the parameter first, so without key proofs it expands no map of the present. The signatures also cover the body's length, and no line is shorter than 94 bytes, which bounds the entries.

## What remains

A liar can put false entries behind a true header. Real lines have about 150 bytes, so it gets 1.6 times the true count: by the figures above, 5 MiB at 8,000 relays and 30 MiB at 50,000. That is calculated, and not measured.
