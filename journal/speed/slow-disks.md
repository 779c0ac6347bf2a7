# Four slow disks stopped the list

Receipts [no longer starve](../bugs/receipts-waited-for-later-syncs.md), and that entry explains the late round.

With syncs of 1.5 s at four authorities, and every relay uploading, one period in three had no list and the others were 28 and 12 s late. All nine were connected. The load is `scenarios/slow-disks.toml`.

## Cause

One thread stored all that the protocol had asked for, and then sent all that it had said. A group with a stamp in it took three syncs in a row: the database, the new marker, and the marker's folder.
While relays upload, such a group is always under way. So each step of a round waited for up to six syncs, though a prepare or a commit needs only the journal, which is in memory. No view of 2 s could finish.

## The floor

| Step | What must be durable first | Syncs in a row before, at worst | Floor | Now, at worst |
|---|---|---|---|---|
| Vote | The round's number and the count, and then the marker's name | 6 | 2 | 3 |
| Ready, propose, prepare, commit | Nothing on the disk | 6 each | 0 | 0 |
| Sign | The document's id | 6 | 1 | 2 |
| Serve | Nothing | 6 | 0 | 0 |

The floor is three syncs, or 4.5 s. The other two are syncs of uploads that are already under way.

## Options

| Option | Verdict |
|---|---|
| Let the round's messages pass the records that only uploads rest on | Built. A record holds the round unless it is marked otherwise, and a message waits for all unless it is listed, so a forgotten case costs only time |
| Sync the marker's draft during the database's sync, and rename it afterwards | Built. It saves one of the vote's three |
| A thread each for records, markers and documents | Built. A signature then waits for no marker |
| Let a batch pass too, and an acceptance pass the marker | Built. It saves a receipt at least one sync. The median receipt was 97 s before, and 65 to 99 after, so no gain is shown |
| A second file for the round's records, to save the two syncs under way | Not built. A vote names uploads, so it must wait for their file anyway, and two files can be restored apart |
| Store the round's number before the cut | Not built. A reboot would cost more rounds |
| Sign before the document's id is stored | Not built. That record is the last guard of promise 1 |

The first three were measured only together. The table above gives each one's part by counting.

The lab's program has its own `fsync` and `fdatasync`, which sleep first. A preloaded library would need a C compiler at run time. Syncs on different threads sleep side by side, so a device that takes them strictly in turn would be slower, and was not tried.

## Result

| Seconds from the cut until all nine serve, of 15 | Period 1 | 2 | 3 |
|---|---|---|---|
| Before, seed 1, on three cores | No list | 42.8 | 27.3 |
| Seed 1, on twelve, before batches could pass | 7.4 | 6.7 | 7.1 |
| Seed 2, on twelve | 8.8 | 7.8 | 8.7 |
| Seeds 1 to 3 together on twelve cores of an overloaded machine, at 5c159dcd: seed 1 | 9.0 | 6.6 | 7.3 |
| Seed 2 | 7.4 | 7.6 | 6.6 |
| Seed 3 | 7.5 | 6.6 | **13.8, and the checker found one authority 0.3 s late** |

That last round was decided only in its third view. In its run a vote, a check and a merge each took up to 1.5 s, five times as long as in seed 1's, so I suspect the overloaded machine. Its logs were not kept.
Seed 3 was run once more for its logs, alone on three cores, and served after 9.3, 8.8 and 9.5 s. Its merges were nearly as slow, so that run neither confirms the guess nor undoes the miss.

## What remains

Receipts give way. Each takes up to five syncs, and they fall behind a load of 8,000 uploads a minute.

A fetched certificate may hold its sender's acceptance, so it waits for up to two syncs. A round that must fetch a vote's uploads from a slow authority waits with it.

A slow authority counts its own signature before that has left, and its wait for the leader's choice can run out meanwhile. So the nine served up to four different sets of six signatures, on the one document.

## Tests

Those in `committer/order/tests.rs` pin what waits for what. The simulator's disk follows the same rule, and its family `slow-disks` crashes authorities between what the round has said and what uploads have stored.
