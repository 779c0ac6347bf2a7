# Deltas on disk, and a base in two files

A week of snapshots took 1,187 MB at 80,000 relays, by `bench/archive.py` with release 0.4. The target was 150 MB.
Authorities use the same archive, and six of them may hold the only copies. So one damaged file had to go on costing one document, and no more.

## Options

Only the last was built. The others' sizes are calculated, from a snapshot of 7.1 MB and an hour's delta of 27 kB.

| Layout | MB | One damaged file costs | Decodes for an old document |
|---|---|---|---|
| A chain of deltas from one snapshot | 12 | All that follow it | Up to 168 |
| A chain in both directions, with a snapshot at each end | 23 | Nothing, but two cost all between them | Up to 84, and a new snapshot each hour |
| Each a delta from a base | About 80 | Up to fifty | 2 |
| **The same, with each base in two files** | **103, measured** | **Its own document** | **2** |

A chain also breaks when void documents are set aside, or a second list is replaced. Deltas from a base don't depend on each other, so those rules stayed as they were.

A new base starts when a delta passes a twelfth of the snapshot, which was after 44 and 51 documents. A count of documents would be simpler, but after an hour in which a quarter
of the relays change keys, each later delta would repeat those keys. With the ratio, the worst case is what 0.4 stored, since a snapshot gets its copy only once a delta needs it.

## What keeps it safe

- The copy is durable before the first delta is written. If it can't be written, the document is stored as a snapshot.
- An expired base's file is renamed to be the second copy, so a full disk doesn't leave one.
- A base is named by its snapshot's digest. A period may have had two documents, and two servers may hold different signatures for one.
- An old base may not be read for days, so one is checked with each new document, in turn.
- No copy is removed while some file can't be read, since that file may need it.
- A delta whose base is lost twice is left where it is, and its document is fetched again.

`crates/server/tests/api/bases.rs` harms each file in five ways, and blocks each write in turn. That a kill leaves the same files as a blocked write is reasoned, from each write being atomic.

## Other releases

Nothing is converted. Old snapshots are read as they are, and expire within a week. The program of release 0.4 stopped on a new folder with
`data/169.snapshot has format 3, which this release doesn't read`, and changed no byte of it.

## What it costs

The last base stays in memory, which is one more document. An old document takes two decodes if its base is another.
By itself this change saved little time: a new cache's history took 118 s of CPU and not 137, in single runs of differently optimised builds on a busy machine.
