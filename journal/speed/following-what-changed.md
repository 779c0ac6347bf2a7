# Should a round follow what changed?

Every step of a round grew with the list, and an authority's processor time for a period was over its target. The plan was to make each step
cost only what had changed. Three such designs were built, and all three lost to making the whole pass cheaper.

Times are one thread's processor time on a busy machine of 32 cores, and medians. They come from
`cargo run --release -p lanternway-lab --example steps -- 80000`, three runs of seven periods, unless they are from `perf` on `scenarios/ten-times-steady.toml`.
Opinions were timed by a loop round the judge that wasn't kept.

## The round was the smaller part

The first profile had 20 s for a period. Probes took 11.6 s. Of the other 8.4 s, the round and the storing of its document took 2.0.
The rest went on uploads, and mostly followed the number of batches: signatures, syncs, messages, and the kernel waking threads.

That profile misled in one way. It was of a build without link-time optimisation, which made finding an entry look five times dearer than it is.
So a search by interpolation was written for the second time, and for the second time it gained nothing: 15.0 ms against 15.5.

The scenario also hid a cost. It runs a test network's lenient rules. Under production rules, a merge that confirms one second address counted
the bytes of every IPv4 prefix as well, and so took four times as long. The health page counted them too, for each relay that it explained.

## What was kept

- Each of those two now counts only the prefixes that it asks about, and a prefix's shared values are compared by number (bf4d472).
- The judge's tables are in the list's order. They were hashed, so each of five lookups for each relay waited for memory.
- A delta builds the target's lines once, and not again for its annex.
- **A document is served before the uploads are recounted** (2fec75e). Actions leave the protocol only when an input ends, so the recount
  held back both the document and the message that gives peers its signatures. It now begins the next input. The snapshot was already encoded after the delta.

| Milliseconds, at 2575634 and a852429 | 8,000 relays | 80,000 | 96,000 |
|---|---|---|---|
| Opinions | 9, 6 | 129, 81 | 144, 92 |
| Reading nine votes, whose encoding changed meanwhile | 3, 4 | 48, 48 | 53, 60 |
| Merge | 4, 4 | 53, 51 | 62, 67 |
| Merge under production rules | 18, 8 | 215, 99 | 256, 109 |
| Digest | 5, 4 | 50, 48 | 60, 59 |
| Delta | 6, 6 | 93, 73 | 104, 91 |
| Budgets | 12, 8 | 161, 87 | 190, 105 |
| Snapshot | 15, 14 | 196, 173 | 229, 214 |

`crates/merge/tests/vector.rs` was written first, and pins the digest of forty merges. The example prints a digest of all its deltas and snapshots, which
is the same before and after at each size.

## What was built and taken out

| Design, at 80,000 relays | Gain | Cost |
|---|---|---|
| Look up probes, measurements and policies a second before the cut, on another thread (5730893) | Opinions at the cut took 95 ms, not 131, in a real authority | 130 lines, 50 ms more in all, and probes a second older |
| Share unchanged profiles between documents (f82760e) | The example, which holds up to four documents, peaked at 161 MiB, not 222 | Every pass waits for scattered memory: digest 94 ms, not 48; reading votes 102, not 48; delta 129, not 73. Even the merge was no faster |
| Count only changed entries into the budgets (27bfa96) | 34 ms, not 99 | 104 lines and a second copy of the accounts, for time that nobody waits for any more |

The first gained little because lookups are under half of the work. Uptime and quiet votes must be recorded only in a period in which the authority votes,
and thresholds and shares depend on every subject. To form whole opinions early, a relay that uploads in the last second would need rules of its own, or it
could dodge its prefix's share by changing its policy then. That was not built.

The second rested on a wrong guess, that copying the list was the merge's cost. A sequential copy of 25 MiB takes about 20 ms, and
a fifth of the entries change in each period anyway. So nothing was left for a merge that skips quiet entries to save: tallying all the votes takes 12 ms.

## Where the memory goes

A document is held once, as 25.6 MiB of entries. This is the heap of one authority at its peak, by heaptrack at 2fec75e. The peak comes while it
encodes the merged document for its journal. Between rounds the heap is 115 to 130 MiB.

| | MiB |
|---|---|
| Three documents: the candidate, its parent, and the one before, which says what is final | 77 |
| The two lists in the form that the delta's encoder reads, for 80 ms | 28 |
| Uptime, quiet votes, probes' findings and the bandwidth file | 25 |
| Nine decoded votes, and their lists of uploads | 21 |
| Certified and waiting uploads | 14 |
| Connections to the public port | 12 |
| Budgets | 8 |
| The snapshot for clients | 5 |
| Smaller owners, and those that the profile couldn't name | 22 |
| In all | 212 |

With the product's allocator, the largest of nine authorities peaked at 221 MiB resident over two periods at a852429.

## On a quiet machine

This is `scenarios/ten-times-steady.toml` on 32 cores, with one run of one period for each commit. A network of 8,000 relays ran beside the large one.
The later commit also has the work on probes, on the pace of batches and on votes, which saved most of the processor time and halved the check.

| Seconds | 8,000 relays, cad35e0 | 59c30b3 | 80,000, cad35e0 | 59c30b3 |
|---|---|---|---|---|
| Cut to six signatures | 0.40 | 0.37 | 1.09 | 0.76 |
| Cut until the last authority served | 0.82 | 0.71 | 2.05 | 1.26 |
| Vote, check, merge | 0.027, 0.015, 0.013 | 0.025, 0.009, 0.010 | 0.21, 0.15, 0.21 | 0.20, 0.07, 0.09 |
| Digest, encode | 0.008, 0.015 | 0.007, 0.009 | 0.08, 0.22 | 0.07, 0.09 |
| Adopt, store | 0.030, 0.062 | 0.016, 0.044 | 0.22, 0.47 | 0.17, 0.42 |
| Processor time for the period; of it probes | 3.5; 1.3 | 2.5; 1.1 | 19.5; 11.5 | 14.0; 8.7 |
| An authority's peak memory, in MiB | 52 | 45 | 215 | 194 |

One run is noisy: earlier runs had merged in 0.09 s and signed in 0.73 to 0.88 s. The vote gained less here than in one thread, and why was not found out.

## What stops it next

The round and the storing of its document now take about 1.2 s of the 12 s that a period took in the run at a852429. Probes take 7 s, and uploads most of the rest.
Storing is the round's largest step. It encodes a snapshot that an authority is rarely asked for, and encodes again the delta that the journal already has.
Keeping deltas on the disk would avoid the first, but changes the archive's format.
