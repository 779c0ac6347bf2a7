# Sharing the public port

## The problem
At 17d6d49 one address closed any port with 4,300 requests that waited on the server, since only connections that waited on their peer were ever cut.
It could fill either queue with replies that it never read, and cut a cache's pace to a thirtieth by faking losses. Honest lossy clients set that gauge off too.

## The link (2540878)
The plan was one queue in order of arrival, with ranges deciding only who is shed. On paper that fails: long replies may wait a minute, so one range
can put 59 s ahead of everyone before anything is shed. Ranges have to affect the order. The other options were also only reasoned through:

| Option | Why not |
|---|---|
| Fair queueing among ranges | A busy shared address waits until every lone client is served, and a promised wait means little |
| A virtual clock, stamped on arrival | It needs refunds for replies that are abandoned, and stalled readers can save up old stamps |
| **A side line for a range that is over its share of what has left** | Chosen. Nobody else's order changes, and one address can still have an idle link |

With `lanternway-lab simulate`, seed 1, at 8049665 (warm and cold p99; delta 2,106 B, snapshot 477 kB): `range-calm` 0.416 and 0.824 s, `range-flood` 0.416 and 0.832 s.
On real processes, one address flooding all nine authorities left both caches current, and 30 of 30 uploads were answered at a flooded one.

Two first versions were wrong. A flood's long replies were excused their own bytes, as a lone download is, which cost a wave 0.14 s. And a side line's
room was reckoned from the last quarter second, so one address was refused because of its own first burst.

Connections are shed by one ranking: pool, wide range, narrow range, host. Long polls are connections, so their own limit went, and so did the limit of 1,024 replies.
The gauge was deleted with no warning in its place, as strangers can move every signal that it used. Caches that overstate a tiny uplink now cost more.

## Forged datagrams: a real trade-off
A cache can't tell a flood of valid questions from being a popular guard. Whatever holds back the first holds back the second. Simulated at 8049665:

| The pool's burst, and its overflow | `default` | `forged-junk` |
|---|---|---|
| **4 s of half the link, to streams** | 0.47, 1.60 | 0.55, 4.93 |
| 1 s, to streams, and long replies promised 1 s more | 0.50, 1.78 | 0.73, 2.66 |
| The same, to streams only while those are quiet | 0.50, 1.70 | 0.73, 2.78 |
| The same, never to streams | 0.50, 1.63 | Not run |

We kept the first, since the default herd comes every hour. So a flood that is timed to the wave makes cold clients wait 4.9 s, against a target of 2.6 s.
With the earlier client, a quarter share made the default warm p99 0.75 s, and some cold clients of `overload` never finished, for a reason that we didn't find.
Yielding only while long replies wait was worse on both loads. Limiting repeats of one question would fix the scenario, but an attacker can seal fresh ones.
A refusal that carried a token, so that the client could ask again by datagram, is the next thing to try.

## Memory at 80,000 relays (3af0e5c)
A cache that followed 21 documents and served their texts peaked at 309 MiB in release 0.2, and 353 with four old texts open. Holding a document once made
that 222 and 269. Texts were 60 MB of the rest. They now go to unnamed files, and the peak is 175 MiB in both cases.
