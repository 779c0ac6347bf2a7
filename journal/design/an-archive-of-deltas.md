# An archive of deltas

Two of its open points are overtaken by [parity](../bugs/parity-for-the-archive.md) and [the rows of former relays](../bugs/a-former-relay-vanished.md).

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

## Figures

`cargo run --release -p lanternway-archive --example year DIR 50000 8777` stores 8,760 lists of simulated relays with Tor's churn, in memory. They are signed directly, so they lack a merge's `parts` and `random` lines, ages and allowances, and real ones will be somewhat larger.
Queries are timed in the process, with their JSON. This is the worse of two runs on an idle machine, with 50 queries of each kind.

| At 50,000 relays | Median, ms | Worst, ms |
|---|---|---|
| Storing a list | 159 | 2,300 |
| Any list's text, of 15 | 1,300 | 1,900 |
| One relay's whole history | 0.15 | 0.4 |
| Listed relays by flag, family, nickname, address or contact | 2 to 5 | 9 |
| The largest page | 19 | 25 |
| One page of a search among former relays | 29 to 40 | 70 |
| All pages of such a search | 155 | 1,300 |

Opening takes 0.7 s, and checking the index 1.5 s. Filling and indexing together took between 10 and 12 minutes, and weren't timed apart. The lists take 570 MB. At 8,000 relays, which grew to 8,968 with the idle ones, they take 102 MB.

Votes were measured on `up` with 8,000 relays and periods of 30 s, from period 4 to 21, before they carried the random value. A period's evidence has 720 kB, and 280 kB compressed, which is 2.4 GB a year.
In one period the nine votes were about 38 kB of that, and the rest the uploads' certificates. Level 19 saved 0.3%, and a delta from the period before 2.7%, so neither is used. Votes are differences from the parent already.

## Wrong guesses

A delta was expected to take 40 ms to apply at 50,000 relays, and takes about 100. So the index is made from four shelves at once.
A former relay's row was expected to take 0.2 µs, and takes 0.4. So a page scans 100,000 and not 400,000, and **a whole search among a year's former relays misses 100 ms.** An index of nicknames' and contacts' trigrams is the next thing to try.

## What remains

- Damage that is found after the authorities have dropped the period needs a backup or a second archive. Parity files would cover that, and weren't tried.
- Only `/v1/next` reveals twins, so an archive misses one that came and went while it was stopped.
- The index's checksums are read at a start and after a failure. Damage in between may give a wrong history.
- If a relay returns and leaves again wholly within lists that are passed over, it drops out of the former relays until the index is made again.
