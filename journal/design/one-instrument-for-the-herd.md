# One instrument for the herd

## The problem

Release 0.1 measured the herd in two ways. Scenarios had authorities, faults and the checker, but their first wave came 63 s
after the start and the run went on for 35 s more. A bench took 22 s, and had its own file format, launcher, history and
report, with two faults of its own and no checker. Sealing, datagrams and new kinds of bad cache would each have had to be
added twice. A third program, the authority's `load` bench, had its own launcher, flood and reader of `/proc`.

Neither said how much of a wait was the bytes' fault, so a bad figure on a new mix couldn't be told from a heavy mix.

## Making a scenario quick

| Option | Verdict |
|---|---|
| A scenario with no authorities, and the lab as publisher | Not built. It is the old bench under another name, and can't have liars in a later period |
| Start just before the first cut, with a real round | Not built. It takes 25 s more, and authorities that have probed for only seconds vote an unusual list |
| Sign the first period's list with the history, and end with the last client (6e1ed0c) | Kept. Authorities already started with a list whose top was ahead, so it is one more document of history |

The same client on an idle machine of 32 cores, alternately, on three seeds:

| | Warm p99, s | Cold p99, s | Generator late at p99, s | Wall time, s |
|---|---|---|---|---|
| The bench (05360cc) | 1.04, 1.04, 1.04 | 4.61, 4.74, 4.74 | 0.030 to 0.044 | 21.5 to 22.1 |
| A quick run (6e1ed0c) | 1.04, 1.09, 1.06 | 4.48, 4.74, 4.61 | 0.056 to 0.083 | 18.7 to 19.0 |

The price is that a quick run's first delta comes from the model of the relays and not from a merge. Loads that are about
the merge, such as liars, use the later periods.

## The floor

The report draws the wave's clients again from the seed, and needs only each lag's body size from the generators. Recording
arrivals would have made each of 320 hosts' records far larger, for no more truth.

For the herd with 0.1's bytes it is 0.001 s warm and 1.8 to 1.9 s cold, against 1.04 and 4.6 s measured. The warm floor is
nothing, since deltas alone need a quarter of the links: the warm wait is all round trips.

## Losing a packet

The link moves bursts of up to eight segments as one packet, which is what lets one machine carry 4 Gbit/s. Dropping 1% of
bursts would lose the right share, but in runs of eight, which TCP repairs in one step and a reply in datagrams can't
survive in part. So each segment has its own lot, and only a burst that loses one is split (e817201).

## Bad caches

A proxy that can't open a sealed question can only drop or garble it, which a client takes for a bad path. A real bad cache
has its key. So the proxy opens each question and seals its lie (83f48d1). It reuses a true answer for 100 ms, so that a lie
costs one key agreement and not three. A bad cache's replies aren't paced as a real one's are: the link's queue limits them.

Generators fetch the documents that their clients start from. In a quick run the bad caches are bad by then, and one that
trickles could hold a generator for longer than the warm-up. So they ask only caches that are never bad.
