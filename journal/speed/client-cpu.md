# A client's CPU, from bytes to a usable list

## The problem

The aim was a tenth of Arti's time on the same relays (`bench/arti`). With the first codec, decoding a 3 KB delta took
8.1 ms, against 33 ms for Arti's whole step. The codec was not the cost: 7 of the 8 ms went on writing out the 1.9 MB
text, which must be hashed to check the signatures. The hash itself, 0.9 ms, is the floor.

## Steps

Medians beside Arti, on a busy shared machine, so the ratios are steadier than the times. Cold is 6,345 relays of 2019
with their microdescriptors, and warm 8,856 of 2025.

| Change | Cold | Warm |
|---|---|---|
| Append fields to the text directly, without `format!` (0402b97) | | 4.5 ms, 7.4 times less |
| Copy unchanged lines from the base's text (0a69867) | 6.8 ms | 3.8 ms, 8.8 times |
| Search and update 16 probabilities with explicit vectors (0a69867); short strings inline (b77ffa5) | 6.0 ms | 2.5 ms, 12.8 times |
| One symbol for "a usual relay" in place of four; sort by one word first (0a69867) | 5.9 ms, 10.2 times | 2.5 ms, 12.6 times |

## Wrong guesses

- **A hot loop lies.** Alone, a warm step took 2.1 ms, and run in turn with Arti 3.8. The first suspect was page faults,
  but stopping the allocator from returning memory changed nothing. The profile put 83% of the entries' decoding on the
  `lock inc` of two `Arc<str>` clones an entry, probably because each waits for earlier stores to cold memory. Inline
  strings make an entry 16 bytes larger, and took a third off.
- **Leaving the 16-way search to the compiler.** One spelling became a vector compare and a software population count,
  and another a chain of branches. `wide` says what is meant.
- **Hashing while writing,** in pieces of 64 bytes to 32 KB, to overlap the two: no change above the noise.
- **The first cold comparison flattered us.** Arti parsed all 6,883 microdescriptors in the file, and the consensus names
  6,345. It now gets only those, and pays for zstd as we pay for our entropy coder. Without zstd the cold ratio is 9.7.

## Not done

Hashing the text without keeping it would look better in the benchmark. But the client stores the text, so it would
write it twice.

What remains of a cold start is mostly the range coder, at a division a symbol, then the text and its hash.

## After signatures were checked singly

That took the warm step from 3.2 to 3.5 ms (`one-rule-for-signatures.md`). By `perf`, 1.1 ms of it is the hash and about 0.6 the
signatures, and neither can shrink. Callgrind showed the rest, and 14b3f97 has the first three changes.

| Change | Warm, on a busy machine |
|---|---|
| Before | 3.43 ms |
| Copy unchanged entries in runs, since `Peekable` moved a whole entry at each step; sort places by radix | 3.08 |
| Copy unchanged lines in runs | 2.96 |
| Size the text from its base's, to spare a pass | 2.96, so not kept |

Each is the median of 12 runs, beside 3.15 for 0.1. A quiet machine didn't bear that lead out: in five runs each, 5ef83ed took 3.14 to
3.34 ms (median 3.22) and 0.1 took 3.19 to 3.28 (3.24). So the two are level. Cold, they took 6.5 and 8.1 ms.
