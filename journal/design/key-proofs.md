# Relays prove their keys, and every client checks

## The problem

A [map](the-parts-line.md) has no keys, so each must come from its relay during the handshake. This repository has no circuits. So the directory must give routers two halves that are
hard to misuse, and a network must be able to turn them on without making any client stand out. The result is [docs/key-proofs.md](../../docs/key-proofs.md). The arguments on safety here are reasoned.

## When it is in force

The parameter counts only once the time of a `required-version` of 0.5 has come, judged by the list's own `valid-after`. Counting from the notice would have singled out clients that still had time to upgrade.
No clock is involved, so all holders of one list agree.

## The client's half

| Option | Why not, or why |
|---|---|
| Entries keep their keys, and a function checks a proof | A router that holds the whole list works without calling it. A relay then sends a false proof, and learns who holds what |
| A new type of path without keys | It breaks every program written for 0.4, even with the parameter off |
| **Every client chooses from the map, and `keys_of` is the only source of a key** | One piece of code serves both kinds. A client of whole lists pays for making the map: 8 ms at 8,000 relays and 65 ms at 50,000, once a period, and its memory |

A `Target` holds the root, the position and the count, and no list. So a handshake may cross the top of a period without keeping a map alive, and C gets it as a string with no handle to free.

A map's relays first had zeros for a key. X25519 with that key gives zeros, so a router that ignored proofs and didn't check for that would have accepted anyone. The stand-in is now 32 bytes of text, whose secret nobody has.

## The agent's half

| Option | Why not, or why |
|---|---|
| The router asks the agent over HTTP | Each handshake would depend on a second process answering at that moment |
| **A file for each period** | It outlasts a restart of the agent, and any language reads it |

An agent is a client, so it fetched each list at a random time in the clients' window. A client with a fast clock, or any client after a late list, could then be ahead of its relays.
With the parameter in force an agent takes a quarter of each wait, unless no server answers. In virtual time with periods of 60 s, all of 80 agents had the next list 15 s before the top, and a late one within 2 s. Without the haste neither held.
After a late list some handshakes must still fail, for about a sixtieth of a period.

At first an agent had no proof for a list that came and went while it was stopped. It now fetches that snapshot from one cache. The authorities also serve old lists, but only as text, and 50,000 agents might restart together.

## Figures

`crates/client/examples/time_proofs.rs` and `bench/time_proofs.c` time them, on made-up relays. They are medians on one core of a busy machine, in a release build without LTO.

| Relays | 8,000 | 50,000 |
|---|---|---|
| A proof | 466 B | 562 B |
| An agent's proof for one list | 4.4 ms | 30 ms |
| A path, from Rust; from C | 12; 26 µs | 16; 30 µs |
| The check of its three proofs, from Rust; from C | 8; 18 µs | 10; 20 µs |

Those paths took 1.6 and 14 ms until [another change](../bugs/a-path-read-the-whole-list.md). The figures for C include finding the fields in its JSON.

## The example router

It uses Noise's `NX`, in which the responder sends its key. `NK` needs the key before the first message, and so a round trip more for each hop.
`crates/lanternway/tests/network/router.rs` runs it with 19 real agents on `up`. A relay that uses another key, forges its proof or withholds it breaks the circuit at its own hop, in each of the three places.
When all 16 guards fail so, the client has no circuit and draws no guard, though the other three relays would make a path.
