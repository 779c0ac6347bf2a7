# Modelling the delta

## The problem

A cache's link carries almost nothing but snapshots and one-period deltas, so their bytes set the herd's wait. Tor's
consensuses of 24 August 2025 (about 8,900 relays) showed what is in them. In an hour 22 to 45 relays join, 7 to 15
change a key, about 310 change weight, mostly by one step of the second digit, and 40 change a flag. In a snapshot the
two keys are 64 bytes a relay, whatever is done. Coded one at a time, by frequency alone, the IPv4 addresses cost 1.5
bytes a relay, and the weights 1.

Sorting the list by address showed the structure that is left: one operator's relays sit side by side, with names such
as `relay01i5` and `relay01i7`, one IPv6 address, ports in steps, and similar weights.

## Options

Hours 12 to 13, 13 to 14 and 14 to 15, each pair imported alone, with nine signatures. The zstd rows are size estimates
from an encoder that had no decoder and was not kept. It left out removals and flattered itself on revisions.

| Design | Deltas, bytes | Snapshot, bytes a relay |
|---|---|---|
| Tor: `diff -e`, xz, without the keys | 8,520 / 9,548 / 8,092 | |
| Our text, zstd 19 | | 89.6 |
| A column a field, zstd 19, in order of identity | 5,198 / 6,379 / 4,795 | 81.4 |
| The same, in order of address | | 78.0 |
| A model a field over a range coder, in order of address (ac41115) | 3,934 / 5,090 / 3,630 | 74.3 |

The columns are 1.5 to 1.7 times smaller than Tor's diff, short of the 1.9 wanted. A general compressor has nothing to
learn from in a few hundred bytes a column, and can't see that 33,000 is one step from 32,000.

Order of identity would save 1.5 bytes a relay on the keys' sorted prefixes (by arithmetic; not built). Order of address
wins about as much on the addresses, and makes every other field predictable from the neighbour.

## Choices

- **One model a field, and no mixing of contexts.** Of the snapshot's 662 KB, 570 are keys. Nicknames are 35, IPv4
  addresses and ports 16, IPv6 16, revisions 11, weights 8. A tenth off all of those would be 1.4% of the whole, and
  the client's CPU has no room for it ([client-cpu.md](client-cpu.md)).
- **Sixteen-way symbols rather than binary decisions,** which keeps a relay to about 35 calls of the coder.
- **Each model is written once** for both directions, behind a trait. Two mirrored halves are where codecs drift apart.
- **Models start empty in each delta.** Training them on the base looked attractive until the bytes were counted. Of a
  3,030-byte delta, 1,344 are keys, 586 signatures, 64 digests, and 670 say which relays changed what. All the fields
  of the newcomers come to about 200.
- **Signatures go last and outside the coder,** so a snapshot can be fetched by ranges from caches whose signature
  blocks differ.
- **The parent's digest is sent** even when the parent is the base. Deriving it would save 1%, but a cache would need
  the digest of every base, not only its body.

Keeping departed relays listed matters more than any model. With the hours before them imported too, the same three
deltas are 2,966, 2,142 and 2,630 bytes, because most relays that join are coming back.

## A hole that signatures don't close

Signatures cover the text, but the decoder builds typed fields and the client uses those. A hand-over's address is a free
string, so a cache could move signed lines into it: the same text and good signatures, with relays missing from the
list. Every field of an entry has a type that can't hold a separator. The header is written out, parsed and compared,
which covers any field added to it later. `a_field_cannot_swallow_the_signed_lines_after_it` is that attack.

## Checks

A throwaway Python decoder that followed the format's page gave the same entry lines for two real snapshots and a
24-hour delta. It had the same author as the codec, so it checks the page's facts more than its clarity.

Simulated relays give a snapshot of 82.7 bytes a relay, against 79.2 for Tor's of 2019 with their policies and families.
Their deltas are 3.2 KB at one period and 34 KB at 24, against 24 KB for a real day. So they err on the heavy side.

The default admission rules refuse 0 to 4 of Tor's relays in each consensus: those whose IPv6 address is a Teredo or 6to4
tunnel, and in two hours a ninth relay on one IPv4 address. The rules stayed as they were until b97c8a4.
