# One flipped bit

## The problem

One flipped bit in `records.redb` or `journal.redb` often panicked at the start, and one in an archive file's header read as
"belongs to another network". Tests that flip bits at random showed worse. A flip in a pledge was simply believed. And redb
takes damage to its latest commit for a write that a crash cut short, and quietly opens the commit before. For the journal that
means forgetting the last thing said, which is how an honest authority comes to sign twice.

## Options for the two tables

| Option | Verdict |
|---|---|
| Catch the panic, and set the file aside | Misses every flip that reads back as other content. No commit has it alone |
| redb's check of all pages on opening | Needed, and not enough: it doesn't report the step back, and a write copies a damaged page under a fresh checksum. No commit has it alone |
| A log of our own with checksummed frames | Its last frame has the same ambiguity, and it is a storage engine to maintain. Not built |
| Commit twice, so that both of redb's slots agree | Rests on its internals. Not built |
| **That check, a checksum of our own over all records, and the journal's count of commits in a second file** | Chosen (5929e82) |

The checksum is an exclusive or of the records' digests, kept from what was meant to be written, so a change costs only its own size. The
count is written after the commit and before anything is sent. A journal that is behind its count is discarded.

The disk has no count. It would cost a second sync for each write, and a disk that is one write old is a case that the protocol
already allows for, since it catches up at every start.

The store keeps a copy of its records in memory. So damage that a write runs into is mended by writing a new file, with no restart.

## Results

`LANTERNWAY_FLIPS=20000 cargo test -p lanternway-authority --lib damage_tests`, at 5929e82. Bits are drawn from the header and
from bytes in use. No flip was misread, and none stopped a start or a write.

| File | Flips | Cost the file |
|---|---|---|
| `records.redb`, closed cleanly | 20,008 | 15,147 |
| `records.redb`, after a kill | 20,008 | 3,236, besides those that cost the last write |
| `journal.redb`, closed cleanly | 20,008 | 15,146 |
| `journal.redb`, after a kill | 20,008 | 10,843 |
| `journal.count` | 20,008 | All |
| A pledge | 20,008 | None |
| Either table, while open and then written to | 20,000 | Not counted |

The same flips in the two tables of a killed process show what the count is for: it catches about 7,600 that pass redb's check.

## The other files

An archive file's header now has a checksum (8373dfd). Without one, a damaged format byte can't be told from a later release. Files of
0.1 have none, so there a network digest that is mostly ours counts as damage, and the parent is checked against the document.

A pledge can't be set aside, because no peer can give it back. Its file holds two checksummed copies. Two files would have
needed a rule for a crash between the writes.
