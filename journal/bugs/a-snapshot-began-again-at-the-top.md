# A slow first download began again at the top of each period

A model that tested the clients saw 94 of 1,080 fetches over bad links fail or take over 150 s, at periods of 12 s. In a rush on far, slow and lossy links, about 1% of new clients had no list after a period. I had neither set-up, and built my own.

## How it showed

I simulated 2,500 clients in 3 s, 60% of them new, on 8 caches of 4 MB/s, with round trips of 0.6 to 1.5 s, 8% loss, 32 or 125 kB/s, and datagrams blocked for 30%. The slowest new clients had read the snapshot twice.

On real sockets I ran 27 new clients at once at periods of 12 s, with a snapshot of 154 kB, 100 to 200 kbit/s, 3 to 25% loss each way and queues of 8 to 256 kB. The machine had no netem, so there was no delay or reordering.

## Cause

There were three.

1. Servers gave ranges and pulls only of the list in use. At the top every block held became useless, unless one unbroken pull or stream brought the rest.
2. A list that came two tops after it was asked for was taken for one that a cache had chosen while the machine slept. It wasn't named, so a second snapshot followed in place of a delta. Release 0.3 didn't have that rule.
3. When such a download failed, the message said that no server was reached and blamed the network file.

## Fix

1. A server gives a snapshot's blocks for as long as its list is usable. A pull already named its period, and a range now does in a header. Older servers ignore that. It counts only beside `Range`, which a proxy drops when it fills its store.
2. For the very list that was asked for, only time asleep counts. A cache that can hold a download for over a period can so have the client name that list, but it can choose no other.
3. The file isn't blamed once a server has answered under its key.

| Simulated new clients, seed 2 | p50 | p99 | Longest |
|---|---|---|---|
| Release 0.3 | 30.7 s | 57.9 s | 114 s |
| Before the first fix | 31.0 s | 56.3 s | 118 s |
| With it | 31.0 s | 58.9 s | 74 s |

| One run of 27 real clients, on servers with the first fix | Current list | Stale list | None in 150 s |
|---|---|---|---|
| Release 0.3's, in two runs | 2, 1 | 24, 22 | 1, 4 |
| Before the second fix | 16 | 11 | 0 |
| With it | 22 | 4 | 1 |

## Test

`the_blocks_of_a_snapshot_are_served_for_as_long_as_its_list_is_usable`, `a_slow_first_list_is_brought_up_to_date_by_a_delta`, `the_list_that_was_asked_for_before_a_sleep_is_not_named_on_one_servers_word` and `the_network_file_is_not_blamed_for_a_server_that_answers_and_is_too_slow`. The test that a pull of the last period is refused now takes an expired period and a later one.

## Cost

A server may build and hold up to three more snapshots in a period, if they are asked for. The header tells the path that a new client isn't of release 0.3.

## What is left

Between 0.5 and 1% of those simulated clients still need a little over a minute. The bytes alone keep the caches busy for 20 s there, and take 15 s on the slower links without loss.
Of the five real clients without a current list, four had 25% loss, and the fifth a queue of 20 s. At 32 kbit/s, a third of what the manual asks for, the snapshot takes over three such periods, and no client got a list.
A long delta still begins again at the top, and so did [a snapshot behind nginx](nginx-restarts-a-download-at-the-top.md), until the URL took the header's place.
