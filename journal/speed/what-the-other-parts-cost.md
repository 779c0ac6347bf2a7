# What the bindings, mirrors and archives cost

[The page on performance](../../docs/performance.md) has the figures of the main job. These are of the other parts. Each was measured when its part was built, in release 0.5 or 0.6.

## JavaScript

The WebAssembly has 2.5 MB, which is 970 kB with gzip and 750 kB with Brotli. Serve it compressed, and let browsers keep it.

`.ci/web bench 8000 list` gives these times. They are in milliseconds, and are medians of three periods on four cores, with the server on loopback and the storage in memory. Each cell has Chromium, Node, and then the whole command `lanternway fetch`.

| | 8,000 relays | 50,000 | The map of 50,000 |
|---|---|---|---|
| A cold start, from `open` to a path | 219, 234, 90 | 700, 650, 441 | 331, 381, 191 |
| The same with a stored list | 165, 177, 47 | 288, 322, 113 | 226, 270, 99 |
| A refresh | 61, 51, 65 | 217, 251, 238 | 137, 158, 185 |

A path takes under 0.3 ms, or about 0.1 ms each if many are asked for at once. In Rust it takes 0.01 ms. Throughout, the page's thread was never held up for more than 13 ms.

## Other languages

A binding adds about 5 ms to a cold start, and up to 40 µs to a path. Listing 50,000 relays takes 0.1 to 0.4 s, so do that once for each list.

## Wishes

`cargo run --example time_proofs 50000 FOLDER` gives these times for a path from a map of 50,000 made-up relays. Each is the worst of three runs on one core of an x86-64 server.

| Wishes | Median | p99 |
|---|---|---|
| None | 8 µs | 53 µs |
| Half the relays excluded by address | 16 µs | 70 µs |
| Distinct ASes | 10 µs | 47 µs |
| A country with a ninth of the relays | 41 µs | 0.2 ms |
| All three | 96 µs | 0.7 ms |
| A country with a thousandth of them | 0.1 ms | 0.2 ms |
| A country with none, which is an error | 2 µs | 3 µs |

The first path to a rare country takes about 25 ms for each list, since it looks all relays up, and the result takes 200 kB. In Rust the `Geography` and its clones keep it.
Any other wish that few relays meet costs such a search for each path. Other languages pass their wishes with each call, which in Python adds 0.8 ms for each 1,000 exclusions.

## Mirrors

A refresh takes one request, and a cold start two, after the handshakes of TCP and TLS. These are `fetch` on loopback, from `bench/mirror.py`, with a cache's figures in brackets.

| The client is | 8,000 relays | 50,000 relays |
|---|---|---|
| New | 500 kB (474), 69 ms (75) | 3,095 kB (2,934), 321 ms (449) |
| New, and holds the map | 74 kB (66), 65 ms (45) | 422 kB (377), 232 ms (185) |
| 1 period behind | 2.1 kB (2.1), 52 ms (47) | 11 kB (11), 190 ms (190) |
| 12 periods behind | 27 kB (15), 153 ms (49) | 129 kB (98), 779 ms (238) |
| 96 periods behind | 220 kB (74), 0.9 s (0.06) | 973 kB (455), 5.7 s (0.3) |

A run of `mirror --once` takes 3 s at 8,000 relays, and up to 32 s at 50,000. `v1` has the files of five lists and at most two days' snapshots: 7 MB at 8,000 relays, and 31 MB at 50,000. The history takes one to two times as much, and the process 33 or 116 MiB. A snapshot stays put for 24 periods.

## Archives

| A year of hourly periods, with simulated relays | 8,000 relays | 50,000 relays |
|---|---|---|
| Lists and annexes; the same in blocks of 4 KiB | 102 MB; 128 MB | 570 MB; 589 MB |
| Votes, with the uploads that they name | 2.4 GB, going by 18 periods | Not measured |
| The index | Not measured | 570 MB |
| A page of a query | Up to 90 ms on a busy machine | Up to 70 ms |
| Rebuilding an old list, at the median | 0.4 s on a busy machine | 1.3 s |

## The words `since=` in a map

| Bytes of a map, with nine signatures | Without the words | If half the relays came in the last six months | If all did |
|---|---|---|---|
| 8,000 simulated relays: a snapshot | 67,044 | 70,937 | 72,184 |
| A delta of one period | 2,758 | 2,749 | 2,744 |
| 50,000 simulated relays: a snapshot | 388,490 | 411,641 | 419,431 |
| A delta of one period | 12,432 | 12,525 | 12,531 |
| Tor's 8,974 relays of August 2025: a snapshot | 47,411 | 51,605 | 52,961 |
| A delta of one hour | 1,360 | 1,374 | 1,354 |

`cargo run -p lanternway-lab --example tenure` measures these, with times of coming that are drawn by lot. A test network's `guard-age` is 0, so after thousands of periods its snapshots can nearly double.

## The scanner

With the default options and the example hook, a pass takes about 1.6 s a relay if one in twenty is silent: under four hours for 8,000, and 23 hours for 50,000. Where a pass takes longer than `--every`, relays are measured less often.
A measurement downloads about 15 MB for each 10 Mbit/s that the relay carries.

## Caches and agents

A cache needs about 55 MB of disk and 100 MB of memory for each 8,000 relays. Each relay of a host's agent takes a thread, five open files and about 0.6 MiB.
