# A packed map

A map [used the entries of a whole list](../design/how-a-map-travels.md), so its client needed as much memory as any other: 25 MiB at 50,000 relays, against a target of 10.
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

`bench/one_client.py` then ran whole programs at 50,000 relays, with `4a2ed47` and `11bb448` in turn, three times for ten periods. Other benchmarks shared the machine during the first pair.
The later build also has mirrors and TLS. Its resident code is 12.8 MiB in the command and 6.9 in the example, which is 0.9 and 0.5 more.

| Held | Program | Peak MiB before | Now | CPU before, ms | Now |
|---|---|---|---|---|---|
| A map | A cold `fetch` | 21.9 to 22.3 | 17.0 to 17.1 | 83, 84, 90 | 88, 86, 107 |
| | A warm one | 22.8 to 23.2 | 18.9 to 19.1 | 68, 75, 75 | 70, 67, 75 |
| | `follow --out` | 25.1 | 20.6 to 21.2 | | |
| | The example, on four threads | 29.8, 22.5, 23.2 | 17.6, 17.9, 19.4 | | |
| A list | A cold `fetch` | 24.4 to 24.9 | 26.0 to 26.2 | 101, 105, 110 | 117, 125, 119 |
| | A warm one | 22.7 to 22.9 | 24.4 to 24.6 | 92, 101, 110 | 102, 102, 103 |
| | `follow --out` | 25.4 to 25.5 | 26.7 to 27.0 | | |
| | The example | 31.3, 24.7, 24.3 | 32.8, 32.4, 33.5 | | |
| A list, where relays prove keys | A cold `fetch` | 30.1 to 30.5 | 26.7 to 27.0 | 223, 227, 268 | 192, 195, 215 |
| | A warm one | 40.1 to 40.4 | 29.5 to 29.6 | 226, 230, 249 | 129, 119, 132 |

So a map's faster decoding doesn't show in a whole `fetch`. I suspect the store and the draw of guards, which unpack every relay, and didn't profile them.

## The floor, and the misses

| MiB | Code | Any client's heap | Two maps | Two lists | Floor with a map | With a list | Measured |
|---|---|---|---|---|---|---|---|
| The command | 12.8 | 2.5 | 3.8 | 9.2 | 19.1 | 24.5 | 19 to 21; 24 to 27 |
| The example | 6.9 | 2.5 | 3.8 | 9.2 | 13.2 | 18.6 | 18 to 19; 32 to 34 |

**Both targets are missed if code is counted.** The kernel can drop those pages at any time. Without them `follow` has 7.9 MiB with a map and 13.9 with a list.
The command is at the floor of these types. The example is above it by [glibc's heap for each thread](../bugs/a-client-holds-one-copy-of-an-entry.md#what-remains).
A packed list would save about 4 MiB while only one is held, but `body().entries` is public. Fat link-time optimisation might shrink the code, and wasn't tried.

## What failed

Making a map from a list first got slower, 46 ms against 28. Each entry was fetched in order of address, and waited for memory. Packing them as they lie, and then sorting the rows, gave 25.
