# A packed map

A map [used the entries of a whole list](how-a-map-travels.md), so its client needed as much memory as any other: 25 MiB at 50,000 relays, against a target of 10.
A client of whole lists also made a map of each list, with its tree of keys and a second hash of its text, and needed 43.

## Options

Paths lend `&LeanEntry`, whose fields are public, and that had to stay. All but the last option were only reasoned.

| Option | Bytes a relay | Verdict |
|---|---|---|
| An entry that dereferences to shared traits | Over 70, and 40 more for the next map | Each relay still needs an id and its addresses in the standard library's types |
| Accessors in place of fields | About 40 | It breaks every program |
| Packed rows, with a body that unpacks them all when it is first asked for | About 40 | Any reader of the header would unpack everything, and nothing would show it |
| Packed rows, and an entry is unpacked when it is lent | About 40 | Chosen |

A row has 24 bytes: the IPv4 address and port, the weight, and numbers for an IPv6 address, a family and a set of traits. That is also the layout that the map's hash covers, so hashing needs no look-up.
The decoder copies the rows that are unchanged or only reweighed. Lists and maps are read through one type, `Entries`, so paths and the codec's models are still written once.

The price is that a map's `body()` lists only its caches. A program that goes through all of `Directory::relays` unpacks them all, and then saves nothing.

A client of whole lists now packs only the map when a list comes. It builds the tree of keys for its first circuit, and never hashes the text again.
If the `parts` line is false, it used to choose from the list, and now chooses from the map. Its hops get no keys either way.

## Figures

A test counts the heap of a client that decodes a map, draws its guards and builds a hundred paths. That was 181 bytes a relay, and is 82.

These are milliseconds to decode and hash at 50,000 relays. Each is the median of 15, in three runs that alternated with `4a2ed47`. The machine was busy, and less so in each later run.

| | Before | Now |
|---|---|---|
| A map's snapshot | 81, 57, 48 | 57, 49, 43 |
| Its delta of one period | 19, 14, 9.5 | 9.2, 8.0, 6.4 |
| Of 12 | 34, 29, 17 | 14, 11, 9.8 |
| Of 48 | 43, 32, 25 | 19, 17, 14 |
| A list's snapshot | 90, 75, 61 | 93, 73, 55 |
| Its delta of one period | 30, 22, 20 | 31, 23, 18 |
| Of 48 | 52, 37, 33 | 40, 35, 28 |
| What a client of whole lists derives before it can choose a path | 90, 72, 58 | 19, 16, 11 |

At 1.5 GB/s, SHA-256 alone takes about 1.5 ms for a map and 6 for a list. A map's whole delta is now about 1% of a sleeper's p99, and its snapshot about 1.5% of a cold one's.

## What failed

Making a map from a list first got slower, 46 ms against 28. Each entry was fetched in order of address, and waited for memory. Packing them as they lie, and then sorting the rows, gave 25.
