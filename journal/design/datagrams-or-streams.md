# Datagrams or streams

## The problem

TCP costs two round trips, and four after a refusal. In the herd one warm client in eight is refused, and round trips reach
250 ms, so 0.1's p99 was a second however small the delta.

## Both were built

The *tuned stream* opens a spare connection to the second guard at once, so a refusal costs one round trip more and not two.
The *datagram* exchange asks and is answered in one (both 63fe7fb; [its sealing](sealing-in-one-round-trip.md)).
p99 in seconds, on one machine with the herd shrunk twice, each seed in turn:

| | Warm | Cold |
|---|---|---|
| 0.1 (05360cc) | 1.02, 1.02, 1.04 | 4.48, 4.86, 4.67 |
| Tuned streams (4e572fb) | 0.84, 0.81, 0.80 | 3.17, 3.20, 3.04 |
| Datagrams, with streams behind them (4e572fb) | 0.53, 0.62, 0.67 | 2.62, 2.88, 3.01 |
| The same on other seeds, with a quieter host (f93c42a) | 0.52, 0.51, 0.54 | 2.46, 2.40, 2.78 |

In the streams' runs, and the second and third of the datagrams', the generators were 0.07 to 0.15 s late at p99.

## The choice

Both stay. Datagrams save the one round trip that halves the wait, and let a cold client ask about eight queues without joining
any. Streams are needed anyway for long bodies, proxies and paths that drop datagrams, and the spare connection is a few lines.

What is left is round trips: two for a refused client, which at 250 ms is the half second. Racing two guards would remove that.
It wasn't built, since it doubles the deltas' bytes, which cold clients pay for, and shows every client to a second cache.

A datagram is never sent twice. After a loss, asking the next guard is as quick, and also survives a dead one.

## A wrong guess about the rig

The first runs of the whole 200,000 on one machine gave 1.8 to 5.8 s warm, which looked like a fault in the client. The
generators were seconds late: key agreements took a third of 32 cores that were all busy. Half the clients on half the uplinks
(ee62c87) leaves 0.1's figures as they were, so it is the same load. At first that halved the generators too, and left each as
busy as before (27d6786).
