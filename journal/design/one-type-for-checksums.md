# One type for checksums

Three crates made and checked the checksums of stored files. We had counted four schemes, but the journal's count and the marker already shared one.
That left the plain record, the pledge's two copies, and the header of a stored document.

| Option | Verdict |
|---|---|
| One layout on disk, with a migration | No. Every old reader would have to stay, and a week of documents be rewritten, to save one flag |
| **One type, `checked::Layout`, with three constants** | Chosen. No stored byte changes, and a test spells out each layout |

Three checksums stay apart. A key file is TOML, which people copy and read. A redb table's sum is over its records, and is kept up as they change.
A served text's digests are in memory, one for each block.

## A wrong guess

The new test first claimed that a pledge outlasts the removal of any one byte, and failed. The reader finds where the copies meet by the file's middle or by the second one's first line.
By reasoning, a byte cut out of that line hides both. The start then refuses the file by name, as it did before. Disks change bytes and lose ends, so the test claims those two, and the reader is unchanged.
