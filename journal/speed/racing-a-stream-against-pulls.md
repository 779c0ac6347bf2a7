# One block on a stream tells a throttle from a slow link

[A later entry](a-policer-wins-the-race.md) lets a client turn back, and spares far ones the trial. The race has since [moved into the carrier](../design/pulls-or-streams.md#throttled-datagrams).

## The problem

Behind a router that passed ten datagrams a second, a first download of 1,000 relays took 5.7 s. With datagrams blocked it took 0.4 s.
Bytes came slowly and steadily, so the client took its own link to be full, and on a full link it asks for nothing more.

## Options

| Option | Result |
|---|---|
| Always open a stream beside the pulls | Not built. Every cold client would cost a busy cache a connection |
| Go by the share of datagrams lost | Not built. A slow link with a short queue loses as many, and a throttle with a long one loses none |
| **Move one block to a stream once the pulls have crawled for two patiences, unless a cache has told of a queue** | 0.7 s behind that router, as the median of five |
| The same, but take any stream that is already open as the trial | Built. In virtual time it saved one stream on the slowest link, and 1 to 1.5 s at a round trip of 600 ms. A stalled stream would have used up the trial, so it was dropped |

The stream wins if its block comes at over twice the download's rate. All pulls then end, and what had been measured through the throttle is forgotten.

The first version tried a stream on any slow link, and compared it with the rate from before the trial. At a round trip of 1 s a running client was then seen by a witness, which `thrift.rs` caught.
Now the trial is made only if streams, with their handshakes and slow start, could halve the time left.

## Figures

One cold client in virtual time, with a snapshot of 500 kB and a round trip of 200 ms:

| Link | Datagrams | Before | After |
|---|---|---|---|
| Fast | 12 kB/s | 10.9 s | 3.4 s |
| Fast | 60 kB/s | 12.2 s | 3.1 s |
| 125 kB/s | Free | 4.7 s | 4.7 s, and one stream |
| 125 kB/s | 12 kB/s | 13.9 s | 14.2 s |

The last row is not helped, and the cause wasn't traced. Probably a late pull has already moved one cache to a stream there, which raises the rate that the trial must double.

The simulated herd, with `--shrink 4` and seed 1, before and after:

| Load | Connections | Cold p99, s |
|---|---|---|
| `default` | 1, 1 | 2.21, 2.21 |
| `third-fails-behind` | 19, 19 | 10.5, 10.5 |
| `small-caches` | 0, 0 | 2.24, 2.24 |
| `overload` | 2,219, 2,263 | 23.0, 23.6 |
| `slow-cold`, 250 clients on slow links | 0, 250 | 5.44, 5.44 |

The bytes sent were the same to a megabyte in each.
