# Promising a minute

## The problem

Past saturation the links idled. In `largest.toml` the cold p99 was 78 s, where the bytes need 44, and a cold client made 80
requests. Caches refused large replies past 15 s of backlog. A refused client keeps no place, so it polled, slept, and was often asleep when
a queue drained. From second 48 to 60 the links were a quarter full, and at 60 the period ended and half-fetched snapshots were thrown away.

## What was tried

The first two rows ran on a busy machine, without the clients that fetch ahead. The first three are one run each, with seed 1.

| `largest.toml` | Cold p99 | Requests |
|---|---|---|
| Promises of up to 60 s, and more refusals by datagram | 85 s | 38 |
| Also no more outlines asked for while ranges wait, and more room for streams | 58 s | 22 |
| Promises, fewer outlines, and [a gauge that recovers](finding-the-real-uplink.md) (646c799, d9a894f, 8a12a4f in first drafts) | 53 s | 29 |
| As kept (6c65837), on three fresh seeds | 51 to 53 s | 31 to 32 |

I expected the longer promise to be enough, and alone it was worse. A waiting client asked another fallback for an outline every
4 s. Those small replies went ahead of the ranges that the fallbacks had promised, which is the likely reason that promises failed.

## Three queues

Deltas over 48 KiB shared a queue with snapshots, and shorter ones were refused past 30 ms. Now those over 16 KiB have a queue and
a promise of their own (646c799). In a model of the herd with the real client, the warm p99 after a growth went from 6.2 to 2.6 s, and
with the churn of 2021 from 2.7 to 1.6 s. A longer queue of small replies gained nothing there at 100 ms, and was far worse at 300.

## Datagrams against streams

Refusals by datagram had a twentieth of the link, to save it. But a client that hears nothing waits 0.33 s and opens a stream, which
costs nine times as much to refuse. With a quarter, one cache at four times its load answers 99% of those it serves in 0.07 to 0.10 s, not 0.40 s.

A known question needs no key agreement, so replaying one kept the small queue full at no cost, and streams were refused for that
queue too. Streams are now judged by their own backlog. In overload a third of warm clients then end on streams, where a ninth did, so I
also tried judging datagrams by theirs alone. It was not kept:

| `overload.toml`, halved; three seeds | Goodput, of the peak | Warm p99 | On streams |
|---|---|---|---|
| Datagrams count all small replies (5ce3608) | 87, 87, 85% | 3.2, 2.6, 3.7 s | 32 to 34% |
| They count only datagrams | 86, 87, 87% | 4.0, 3.0, 3.8 s | 27 to 31% |

As kept, fresh seeds gave 84, 89 and 85% (6c65837), short of the 90% aimed at. The loss is in the first eight seconds, when deltas alone
exceed the links and goodput is about three quarters of them. Handshakes and refusals take the rest.

## The kernel's buffer

Under the usual `net.core.rmem_max`, 212,992, one socket holds 180 questions. That is more than the small queue admits, so I reckoned
that it was enough. But a dropped question is a silence, where a read one is a quick refusal.

| One core, 100 Mbit/s; dropped by the kernel | 10,000 questions a second | 19,000 |
|---|---|---|
| One socket, the usual limit | 0.02, 2.1, 2.4% | 3.8, 2.5, 14.6% |
| One socket, the limit raised to 4 MiB | None, in two runs | None |
| Sixteen sockets on one port, the usual limit (bc91689) | None, in three runs | None |

A `sysctl` file in the package would have helped only those who install the package, and changes the whole machine. The sockets need no root.
