# One line lets a map client check the signatures

## The problem

At 50,000 relays a new client needs 3 MB, nine tenths of it ids and onion keys that choosing a path doesn't use. A client that holds only
the rest, the *map*, can't hash the text, and the signatures cover the text. Whatever fixes that goes into every document, so every
whole-list client pays for it in every delta. In the herd, 100 bytes are reckoned to cost cold clients 0.04 s. And readers of 0.4 must carry it.

The result is [docs/formats/parts.md](../../docs/formats/parts.md).

## Resuming SHA-256, or a second signature

| | A last line, and a resumed hash | A second signature on a short head |
|---|---|---|
| Safety | Needs the compression function to resist collisions from a chosen state. SHA-256's own proof assumes that, but it is more than using SHA-256 does | Needs nothing new |
| One list | One signature covers both forms. A map client gets the true digest, so its evidence of a split and the log's leaves are everyone's | The head can name the digest. But there are two quorums to gather, store and recover, and a liar can join one and not the other |
| A whole-list delta | 54 B more | Nothing more |
| A map's delta | The root of the keys, and a midstate of 36 to 99 B | The root, and the digest's 32 B |
| Readers of 0.4 | Carry it. A new cache behind an old one can serve maps | Refuse anything after the signature lines, and any further bytes in a delta. So the head needs its own way to every cache and archive |
| Rust, WASM | `sha2` exposes `compress256`, in pure Rust. The padding is three lines of ours | Any library |
| Python, WebCrypto | Neither can resume. Bindings wrap the Rust client, and the verifier hashes the text | Any library |

I chose resuming. The second signature is cheaper in bytes and more usual, but it changes signing, the authorities' records, catching up and
the way documents spread, which is where the promises live. Resuming changes only the merge. Only resuming was built; the other column is reasoned.

`crates/format/tests/parts.rs` gives a new client's `Trust` only the header, the map, the root, the midstate and six signatures. It passes at all 64 offsets in a block, with 0, 1 and 20 entries, and across hand-overs.
Seventeen lies fail, as does a flipped bit in each byte of the midstate, or a cut there.

The argument: the padding fixes the length in the last block. If a false tail reaches the signed digest, go back block by block. Either some compression has two inputs with one
output, or the tails are equal, and then so are their last 51 bytes. Two liars can grind the true body, so the bound is that of a collision, 2^128.

## Bytes

The codec of 0.4 sends a changed line that it has no model for as raw text, and the last entry's extension whole. So only the count of characters matters.

| Step | Saves, by count |
|---|---|
| The first design: an `end` line of 64 B and `parts HEADER MAP KEYS` in hexadecimal, 265 B, and `log` in hexadecimal | |
| No `end` line. It made the last block's bytes known, but the codec would send it again in every delta. The midstate carries those bytes, 32 on average, and only map clients pay | 64 B |
| One hash of the three. A map client computes two of them, and is sent the third either way | 130 B |
| Base64, on both lines | 42 B |
| Not taken: base85 | 6 B, for a spelling that nothing else has |
| Not taken: hashes of 16 bytes | 42 B, but collisions at 2^64 |

Measured by `lanternway-lab codec`, with both `log` and `parts`:

| Tor's consensuses | Relays | Without | With |
|---|---|---|---|
| 2025-08-24, 12 to 13 h | 8,898 | 2,942 B | 3,050 B |
| 2025-08-24, 13 to 14 h | 8,901 | 3,818 | 3,926 |
| 2021-08-26, 19 to 20 h | 6,786 | 3,946 | 4,054 |
| 2026-01-10 to 11 | 9,705 | 19,566 | 19,670 |

In simulation, on simple paths:

| Load | Delta | Warm p99 | Cold p99 |
|---|---|---|---|
| `small-caches` at half size, one seed | 2,106 to 2,211 B | 0.508 to 0.504 s | 1.136 to 1.184 s |
| 2,000 relays, every cache flooded from one range, seed 1 | 1,074 to 1,183 | 0.254 to 0.372 | 0.808 to 0.824 |
| The same, seeds 2 to 4 | 109 more | 0.254 to 0.284, 0.256 and 0.254 | 0 to 0.024 more |

The second row broke the limit of 0.3 s in `a_herd_is_served_through_floods`. Its delta no longer fits one datagram, and caches began to say that they were busy. No spelling would have kept it in one, so the cure must come from the server.

## What the next delta version must do

No negotiation was built, since it would gain a whole-list client only 44 B.

- Code `log` as Near(the base's size + the difference in height) and 32 raw bytes, and `parts` as 32 raw bytes outside any extension: 64 B for both.
- Don't have a whole-list client compute `parts` to save those 32. It costs more time than applying the delta.
- For a map client, send `Body::map_header`, the map's changes, the root of the keys, the midstate and the signatures. No model may depend on a relay's id, key or following lines.
- Parse the header back from its text, as `check_spelling` does today, and take role, flags, version and policy only from the traits' text.
- A document of merge version 4 has no map. After an order back, a map client must fetch the whole list.

## What a map client needs

| Need | Where it is |
|---|---|
| Hand-overs, revocations, sealing keys, times, parameters, position weights | The header, whole. Only the digests of the votes and annex are zeroed, which saves each update 64 B and spares the merge a second pass over the annex |
| Flags, weights, ports, subnets | The map. The whole list of flags is hashed as text, so releases that know different flags agree |
| Families; "not the same relay" | A number for each family; the position |
| Caches, and a fallback that the network file names by identity | Caches' ids and keys are in the map |
| Guards | By address, with the id from the first proof. Entries that aren't usable are in the map too, so "down" differs from "gone" |
| A later capability; a later second key | A further word goes in the map; a following line goes in the proof |

A map client still loses a guard that moves, and whoever earns `Guard` at an uncontacted spare's address inherits it. Only ids in the map would prevent that, at 16 B a guard.

The first design wrote zeros for an absent address. A cache could then have given any relay the address `[::]:0` under the same hash, and so have had it chosen for paths that need IPv6.
Each address now has a byte for its presence. That design also had four entries in a leaf. With one, a proof is 80 B shorter and a large second key isn't sent four times, for twice the hashing.

## What it adds to a merge

`lab/lab/examples/steps.rs` times it. These are one thread's processor times, over eight runs on a machine with four times more work than cores.

| Relays | A merge before version 5's changes | The line alone |
|---|---|---|
| 8,000 | 10 to 19 ms | 6 to 10 ms |
| 80,000 | 143 to 217 ms | 81 to 99 ms |

So it adds about half to a merge. At 80,000 relays, writing and hashing the two texts took 72 ms in the same runs. The entries are read once in their own order, only small records are sorted, and the root is found without keeping the tree.
Dropping the tree saves memory, and showed no gain in time through that noise. The floor is three and a half blocks of SHA-256 for each entry, and this is several times above it.
I stopped there, since it is under 1% of a round of 15 s. A cache spends the same once a period, after it has begun to serve.

## Other decisions

- **The line is held in the last entry's extension,** as 0.4 holds it. A field of `Body` would be cleaner, but both ends of a delta must see the same base, and a client would have had to copy its entries to make one.
- **A cache serves a list whose line is false,** and reports it. Refusing protects nobody, since a hostile cache wouldn't, and one fault in this code would then stop every client's list.
- **The line is written after the merge's plan.** `Merges::merge` changes the header after the rules have run.
- **A wrong guess:** with no entries, I first replaced the line only if it was still last. A header that had gained or lost a line then kept the old one. The comparison of versions 4 and 5 showed it.

`checker/outside/test_new_lines.py` runs caches, clients and authorities of 0.4 as processes, also while the last entry changes and from an empty list on.
