# Resetting abandoned streams

In a crowd a client gives up most of its streams before any reply. After a close, its kernel went on repeating the request, and those repeats helped to fill the caches' inbound links. [A trial](a-client-that-is-put-off.md) in the simulator had shown what a reset gains.

## The rule

A download's direct connection is reset if it is dropped before anything has been read. Its request has been acknowledged by then otherwise, so an ordinary exchange still ends with a close.

The rule could have gone into every connection, with no new method of `Transport`. But an upload that is given up should still be stored, and a server drops its work at a reset. A watch is closed as before too: a reset isn't repeated if it is lost, and the guard would hold the watch for its term.
A proxy, a router or a browser decides for itself.

## What it gains and costs

All figures are **simulated**, from `lasting-overload` with a tenth of the clients lacking datagrams, unless a row names another load. The crowds of the first three rows have 7,500 clients. Only the tests ran on sockets.

| Load | Closed | Reset |
|---|---|---|
| Ten times the links, seeds 51 and 52: no list after three minutes | 4,550; 4,474 | **3,612; 3,846** |
| Three times: p99 | 46.5, 46.8 s | 45.6, 45.1 |
| Three times, and half lack datagrams, seeds 51 to 54: no list after a minute | 740; 1,017; 807; 874 | **931; 993; 847; 1,119** |
| 0.05 of a core, all with datagrams: p99 | 19.4 | 18.9 |
| `ten-times-by-stream`: p99 | 17.8 | 18.2 |
| `default`: warm and cold p99 | 0.71, 1.81 | 0.71, 1.89 |
| `grown`, its failing period | 5.2, 30.0 | 5.4, 29.7 |
| `most-caches-hostile`, its worst period | 2.1, 4.7 | 2.1, 4.7 |
| `throttled-phones` | 8.0, 39.9 | 8.3, 37.2 |

The third row is worse by 1.5% of the crowd, and that wasn't traced. The gain in the first is 10% of the crowd, so the reset was kept. It is half of the trial's, which reset answered streams too, and believed places for a minute.

`a_download_resets_a_stream_that_it_leaves_unanswered` fails without it.
