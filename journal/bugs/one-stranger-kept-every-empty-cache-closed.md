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

A stranger could still cost each empty cache those 10 s. The test is `a_stranger_with_every_place_neither_keeps_a_cache_closed_nor_gives_it_an_old_list`.

## A second fix

The stranger chose whom a cache was referred to. Nobody chooses what is drawn from the list, so a referral now begins with two listed caches. In a running network they hold the list, and the stranger is never asked.
In a crowd of empty caches they refuse at once, or have a feed already. A cache that serves clients is full only when a feed would wait 3 s for its link, so requests that nobody reads can't fill it.

| Option | Result |
|---|---|
| Ask the fallbacks for a snapshot beside the feed | Not built. When the snapshot wins, the feed ends, and with it the feeds of all the caches below |
| Give up a feed that falls behind | Not built. A stranger sends junk at just the needed pace |
| Give places only to listed caches | Not built. Eight listed addresses would undo it |
| Three listed caches | 2,000 simulated empty caches took 14.8 s at p99, from 13.5 s. That is too near the target of 15 s |
| No limit at all at a cache that serves | Slow caches took many feeds. Of 150 that started over 20 s, the last took 16.3 s, which failed a test |
| Two listed caches, and a limit by the link | Built. The 2,000 took 14.5 s, and authorities sent 0.034 snapshots a cache, as before. [Real ones](../speed/the-whole-network.md#2000-real-caches) took 6.6 s, from 6.4 s. The 2,000 with bad caches were not run again |

The 10 s remain where both listed caches fail and a stranger has the places, as when all caches are empty. The tests are `a_listed_cache_is_asked_before_a_stranger_with_every_place` and `feeds_that_nobody_reads_do_not_fill_a_cache_that_serves`.

## A third fix

One host could still take every place. Now a server is full only for ranges that have a place, until as many ranges have one as there are places. Strangers' places don't count against a listed cache, and it isn't referred to them.
An authority so feeds at most 30 in place of 8, if ranges and listed caches come in the worst order. The simulated crowds of 150 stayed within their bound of 72 feeds.

| Option | Result |
|---|---|
| One place for each range | Not built. A crowd in one range would form a chain, and no tree |
| Ask the authorities as soon as a feed fails | Not built. The stranger would trickle instead |
| Count ranges, and count listed caches apart | Built |

The 10 s remain for a cache that isn't listed yet, against a stranger in eight ranges or in its own, if both listed caches fail too. An authority can't tell that from a true crowd, which it must refer. For a listed cache the stranger's caches must be listed too.
The tests are `a_range_with_every_place_keeps_out_only_its_own_hosts` and `strangers_in_many_ranges_take_no_place_of_a_listed_cache_which_is_never_referred_to_them`.
