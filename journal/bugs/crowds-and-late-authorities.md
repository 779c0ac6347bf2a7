# Does a crowd make an authority serve late?

Two findings were open. A crowd that takes the processor time of an authority's public port delayed the list for all but known servers. And a list was 20 s late once while [a thousand empty caches started](../speed/empty-caches-feed-each-other.md), which was unexplained.

`late-list-catching-up` can't judge either on a small machine: on five cores its generators starve the authorities, which used 2 s of a core in a period, and the run is void. So `bench/crowded_authority.py` gives one authority a core of its own, and the other eight a second one.
Periods were 12 s, so a list is due 5 s after its cut. Times are from the cut, on real sockets and a busy machine.

| Load | The authority's core | A known server had the list | A stranger had it |
|---|---|---|---|
| None | 4 to 7% | 0.2 to 0.6 s | The same |
| 100,000 questions a second, and all the connections that one core can open | 99 to 100% | 0.37, 0.38, 0.44 | **11.3, 1.8, 8.5** |
| 700 empty caches start on three other cores | 7 to 21% | 2.3, 1.7 | 2.1, 1.2 |
| The same, with the authorities on those three cores | 6 to 13% | 1.3, **7.2**, 0.7 | 1.0, 4.2, 0.4 |

## Empty caches

The list is late only where the authorities share their cores with the caches, as they did in that run of a thousand. They then get a tenth of a core, and the script that asks is starved too. With cores of their own they were on time and mostly idle.
So that was the rig, as far as these five lists show. A thousand caches weren't run again.

## A crowd

The round, and the list's way to the caches, take no longer beside a crowd that fills the authority's only core.

**A stranger's connection still waits, and that is open.** It is one of the crowd: the kernel's queue is full, its handshake is tried again after seconds, and nothing tells it from the others before it has been accepted.
Known servers have a listener of their own, chosen by address in a program of at most 4,096 steps, which can't hold every relay. Accepting more often would take the time from datagrams, [whose clients then open streams](../speed/connections-starved-the-line.md).
An authority with several cores could read datagrams on one and accept on another. That would raise the crowd that it takes, and wasn't built.
