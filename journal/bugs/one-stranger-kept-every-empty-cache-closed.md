# One stranger kept every empty cache closed

## The problem

An authority [feeds a few empty caches](../speed/empty-caches-feed-each-other.md), and refers the rest to those. Anyone may ask to be fed, and needn't read the reply.
A script on one host took every place at nine real authorities, by asking each eight times every 3 s. An honest empty cache was then referred only to that host.

The design said that strangers could cost a cache 30 s, since requests after that ask for a bare snapshot. But a search asks no source again while its earlier request is open.
Each of the nine requests was reading the stranger's body, or waiting for its turn to. A body is given up only below 1 kB/s, and the stranger chooses its length.
The simulated crowd missed this, because its slow caches send at a hundredth of their speed, and so always finish within about a minute.

## Options

- **One place for each host.** A few addresses would undo it.
- **End all feeds at the deadline.** A cache with a slow link would lose what it had.
- **Ask the authorities beside the feeds.** This was built. It is a search of its own, so no feed can hold it up, and it begins 10 s after the first referral. A cache that an authority feeds directly never begins it.

## Results

These are the seconds until one empty cache served clients, with real processes on loopback and a short list.

| The stranger | Without feeds | With feeds | Now |
|---|---|---|---|
| Is absent | 0.2 | 0.2 | 0.2 |
| Is silent, sends junk, refers to itself, or states a huge length | | 30.5 to 30.7 | 10.1 |
| Sends 1.2 kB/s | 0.2 | Still closed after 170 | 10.1 |

It costs the authorities bytes where many caches are bad. These are single runs of the simulated 2,000 caches, `cargo run --example empty_caches -- 2000 13 SHARE 4`, beside the figures recorded earlier.

| Caches | p50 | p99 | Last | Snapshots a cache from authorities |
|---|---|---|---|---|
| All honest | 10.9 s (10.9) | 13.5 s (13.2) | 14.4 s (13.9) | 0.034 (0.034) |
| 30% bad, and three silent authorities | 15.7 s (16.9) | 44.0 s (40.5) | 48.0 s (67.6) | 0.214 (0.028) |

Without feeds the authorities send a whole snapshot to each.

A stranger can still cost each empty cache those 10 s. The test is `a_stranger_with_every_place_neither_keeps_a_cache_closed_nor_gives_it_an_old_list`.
