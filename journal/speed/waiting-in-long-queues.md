# Waiting in long queues

## The problem

When a third more relays join, every delta is 130 kB and the herd needs 50 s of every link. Nothing can shorten that, but the
client made it much worse. Unless it says otherwise, each figure is from the [model](../design/a-download-without-sockets.md#what-it-bought) that drives the
real client, one seed each. They rank designs.

## Refusing at 15 s

| Growth, with a floor of 49.5 s warm and 52 s cold | Warm p99 | Cold p99 | Requests a warm client |
|---|---|---|---|
| Caches refuse past 15 s of backlog | 69 s | 72 s | 63 |
| They promise up to 60 s, and clients believe it (d9a894f, 646c799) | 58 s | 59 s | 11 |
| Also deltas before snapshots (646c799) | 53 s | 82 s | 10 |
| Also forgetting the other queues when a promise is broken (4504ca9) | 53 s | 63 s | 10 |

A refused client has only four guards, so it soon came to the four fallbacks, as did everyone else. Their refusals alone filled
their links.

Putting deltas first is for the lighter loads. Two periods after the growth it took the warm p99 from 6.2 to 2.6 s, and with
2021's churn from 2.7 to 1.6 s. But it breaks promises made to cold clients, and that showed a fault in the client. When a range
was overdue, the other caches still seemed to have the 30 s that they had told half a minute before. The fallbacks had told
nothing, so they seemed empty, and every overdue range went to them. I first blamed the rule for when to ask twice; changing that
alone gave 79 s.

A longer queue for small replies doesn't help in a rush: 100 ms in place of 30 gave 2.5 s against 2.7 s with 2021's churn, and
300 ms gave 6.7 s, since clients took it for silence.

## When the queue is full after all

A cache queues at most 1,024 long deltas, each with a socket, so at full size it still refuses. On real sockets, shrunk four
times, 6% of warm clients never finished (d59624c). A witness that refuses is now left for 20 to 30 s, and a cache that has said
that it would refuse isn't asked (b9281e6). In the model that took 67 s and 64 requests to 58 s and 24. On real sockets, with
four times the generators as well, all finished, at a p99 of 80 s over a floor of 57 s (f93c42a).

One pause for all of a client's caches together was far worse: the swamped fallbacks no longer refused in time, so they looked best.

## Second opinions

A promise is how a bad cache would hold a client, so a waiting client asks witnesses. Every few seconds was too often: all
clients wait at once, and after the fallbacks come the authorities. The intervals now double while the caches keep their word,
and four witnesses that agree end it (d9a894f). That let a promised queue hide a late list, so it holds only while no source
denies the list (cd2b4ea).

## Comparing before joining

A client joined its first guard's queue, then heard of a shorter one, and only then connected there. It now connects to the
other guards while it asks for their queues (eaf0bc3). That saves two round trips when it moves, and costs three idle
connections. Holding back the first request as well, when that connection is already open, gained 0.1 s with 2021's churn but
cost a round trip wherever the queues are equal, so it was dropped.
