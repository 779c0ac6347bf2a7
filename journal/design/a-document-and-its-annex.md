# A document and its annex

## The problem

A cache's link carries snapshots and one-period deltas and little else, so their bytes are the herd's wait. Format 1 made every
client carry the authorities' bookkeeping. It also couldn't change: one unknown line cut off every deployed client.

Bytes by column are what a snapshot and a delta lose when that field is made constant (`cargo run -p lanternway-lab --example
columns`, and the same steps on 05360cc). The lab's list has 8,219 relays and 400 caches, and its delta is the mean of 24 after 30
periods of churn. Tor's is 24 August 2025, hours 12 to 13, 8,898 relays, without policies and families. All have nine signatures.

| Snapshot / delta | Lab, 05360cc | Lab, 90777c7 | Tor, 05360cc | Tor, 90777c7 |
|---|---|---|---|---|
| Whole | 697,263 / 3,019 | 494,124 / 2,197 | 661,011 / 3,934 | 473,736 / 2,942 |
| Identity or id (32 or 16 bytes an entry) | 275,808 | 137,904 | 284,736 | 142,368 |
| Onion key | 263,092 / 694 | 275,892 / 698 | 284,720 / 1,160 | 284,720 / 1,164 |
| Nickname | 37,616 / 42 | annex | 34,652 / 132 | annex |
| Revision | 10,392 / 303 | annex | 11,140 / 328 | annex |
| Family | 29,380 / 37 | 2,460 / 6 | | |
| IPv6 | 22,912 / 32 | 24,712 / 29 | 16,056 / 56 | 16,088 / 52 |
| Policy | 15,024 / 58 | 15,416 / 38 | 116 / 0 | 128 / 0 |
| Weight | 9,664 / 510 | 9,684 / 479 | 6,036 / 408 | 6,012 / 388 |
| Flags, and before also the idle height | 3,868 / 320 | 2,016 / 96 | 884 / 80 | 836 / 80 |
| Port | 3,548 / -2 | 3,628 / 4 | 976 / 12 | 1,236 / 20 |
| Version | 2,120 / 8 | 2,468 / 5 | 2,008 / 12 | 2,060 / 8 |
| The annex, which clients skip | | 241,572 / 916 | | 205,409 / 1,368 |

Caches now have onion keys. Ids and keys are 84% of the snapshot. Signatures, digests, ids and keys are two thirds of the delta.

## Choices

The chosen forms came in f5367d9. Their alternatives were weighed on paper, and have no commit.

**An id is the key's first 16 bytes, not a hash of it.** Taking another's id costs the same either way. Ids then sort as keys do,
so the merge, the votes' columns and stored documents keep their order, and the annex sends only the other half. The price is that a
key's maker gets a twin for free, by negating it. With a hash the twin costs 2^64, which some can pay, so the merge had to count by id
anyway; now a test can make one. Format 1 could list both twins, and the first document of format 2 would then have been unreadable.
The merge joins them (b6e3c25).

**A family is named after its first member.** Family keys were 29 kB. A 128-bit fingerprint would halve that. A 32- or 64-bit one lets
an outsider grind into a large family, and so keep clients of its own guard away from that family's exits. A member's id is exact and
costs nothing, but changes whenever the first member leaves. So a delta keeps the base's names, and the decoder renames at the end.

**Two entry types, one generic body.** One type with blank annex fields would have touched less code, and would have let a client
read nickname `0` without an error. Servers keep the joined `Entry`, so the merge and the protocol didn't change. Joining writes the
annex out again and derives the lean entries again, so no field escapes the signatures.

**The annex's digest is a plain SHA-256.** A Merkle root would let a relay check its own line alone. But following the annex by deltas
costs an agent about 1 kB a period, needs no second mechanism, and names nobody to the server.

**Header lines travel as text.** Version 1 had a model for each, so each new line needed the codec. Four were added while this was
written. A snapshot's `key` lines are about 500 bytes larger for it.

**An unknown flag keeps the entry's whole list as spelled.** A rule that new flags come last is smaller, but binds later releases
for little. The decoder must then check that the entry's known flags are those in the list, or a cache could add `Guard` under good
signatures. The annex's unknown lines had the same hole. `crates/codec/tests/codec/hostile.rs` has both attacks.

**Documents of format 1 still travel as snapshots of version 1.** Archives then need no migration, and the new codec never meets
twins. The old decoder for deltas is gone: only a round's journal stored those, and it fetches again what it can't read.

## The last 77 bytes of a delta

| Step | Lab | Tor, 13 to 14 |
|---|---|---|
| Version 1's models, less the annex (f5367d9) | 2,274 | 3,936 |
| Rehearse on 64 entries of the base; name a common value by its first holder | 2,227 | 3,916 |
| A weight's change as a size and a sign; starting odds for changes | 2,223 | 3,912 |
| Odds of the parts the right way round, and for flags; a bit for each signer | 2,200 | 3,892 |
| The measuring program's first document gets a parent, as real ones have (90777c7) | 2,197 | 3,818 |

The middle steps were not kept as commits. The last is no gain: the program had charged each pair 74 bytes for a
`parent` line that the base lacked. It showed because the models' own costs didn't add up to the whole.

- Rehearsing on 32, 128 or 256 entries was within 16 bytes of 64. Newcomers' flags get dearer with it, since they aren't like the base's.
- Which weights change is close to unpredictable in 2025. With weight class, first digit, flags or rank as context, saying so cost
  238 to 245 bytes, against 240 with none. `Guard` helps in 2021's data, and flags are cheaper to look at than a weight's class.
- The version stays in the document, at 5 to 32 bytes a delta: a path may one day depend on what a relay can do.

Tor's diff over ours is 2.90, 2.50 and 2.89 for the three hourly pairs of 2025, from 2.17, 1.88 and 2.23. The fields differ: Tor's
has nicknames and ours no longer does, and ours has the new keys, which Tor's clients fetch on top.

## A client's CPU and memory

`bench/arti` on an idle AMD EPYC, three runs of each in turn.

| | 05360cc | 6038a71 |
|---|---|---|
| Cold, 6,345 relays | 7.85 to 8.02 ms | 6.42 to 6.80 ms |
| Warm, 8,885 relays | 3.19 to 3.30 ms | 3.49 to 3.52 ms |

The warm step grew. It checks 18 signatures, now one by one ([why](one-rule-for-signatures.md)); a running client remembers nine of
them. Counted by the allocator, a list of Tor's relays holds 3.25 MB in place of 4.36, and the lab's 3.8 in place of 6.4.
