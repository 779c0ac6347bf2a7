# An archive of deltas

## The problem

Lists were kept for a week and votes for two days. The only way to keep more was `audit chain --save`, whose texts take 22 GB a year at 8,000 relays. The target was about 100 MB.

## The layout

The first three rows are calculated, from 4.5 kB for a delta with its annex and 0.8 MB for a snapshot.

| Layout | A year | Deltas to reach a list | Lists that one bad file cuts off |
|---|---|---|---|
| A snapshot each day | 330 MB | 23 | 24 |
| A snapshot each week | 81 MB | 167 | 168 |
| The same, with deltas both ways | 120 MB | 84 | 0 |
| **A snapshot each 512 periods, and further deltas over 8 and 64** | See below | 21 | 7 |

Applying a delta hashes both texts, so it costs as much however little has changed. That decided it.

Any list can be a base, so there is no special case for twins, passed-over lists or filling backwards: a list is first stored from its nearest neighbour, and the files that the layout wants are a function of the lists held. The same step writes again what damage took.

The files are plain and never change, since the data can't be replaced and must open in ten years. One database file would have made a backup need a stop. The price is half a disk block for each file.

## The index

It is in redb, which the authorities use already, and can always be made again. A row for each change would be 20 million rows a year at 50,000 relays, so a row has one relay's changes over one shelf.
Each shelf starts with every relay's state. A filled gap or a passed-over list then means making one shelf again, and nothing has to be undone.

There is no index by nickname, contact or address. Listed relays are searched in the newest list, and former ones by a scan of rows that are read in place. That allows parts of words, and a page's scan has a limit.

## What remains

- Damage that is found after the authorities have dropped the period needs a backup or a second archive. Parity files would cover that, and weren't tried.
- Only `/v1/next` reveals twins, so an archive misses one that came and went while it was stopped.
- The index's checksums are read at a start and after a failure. Damage in between may give a wrong history.
- If a relay returns and leaves again wholly within lists that are passed over, it drops out of the former relays until the index is made again.
