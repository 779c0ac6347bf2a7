# Pulls or streams

**Long bodies stay on the pull, [mended](pacing-a-pull.md), and streams bring whatever it doesn't.** The choice between the two moved from the scheduler into the link's carrier.

## The problem

The pull has its own congestion control, and on ordinary bad links curl beat it by up to five times. A library's transport would need no such code, so the library was to be preferred unless a mended pull was clearly better overall.

## What was built

The machine says only `Pull` and `Withdraw` of byte ranges, so both designs ran in one binary, under one machine and against the same caches. All figures here are simulated, with BBR and seed 1, unless they say otherwise.

| Design | What it is |
|---|---|
| Streams | Questions stay datagrams, so a usual delta takes one round trip. Longer bodies are ranges on kept, pipelined connections, of which the first opens with the question. Blocks are dealt just in time. [The patch](pulls-or-streams.patch) was made on a draft of the scheduler of 4f73360a, and has the trial's switches |
| The pull | One controller for the client's line, as in 631717d0 but an hour's work younger |
| QUIC (`quinn`) | Not built, and only reasoned. Without tickets, which would tie a client's connections together, its handshake takes TCP's round trip. It has TCP's slow start, one window for each cache, the pull's cost for each byte, and a signature for each connection. Streams would still be needed for proxies and blocked UDP. It gains only that a range can be cancelled without hanging up |

| Load; seconds at p50 and p99 | The pull | Streams |
|---|---|---|
| `deltas-20k`, warm | 0.33, 0.54 | 0.61, 1.04 |
| `deltas-80k` with 2,000 clients, warm | 0.58, 1.22 | 0.98, 1.87 |
| `default`, cold | 1.41, 1.97 | 1.60, 2.50 |
| `a-country-returns`, warm; cold | 0.73, 2.43; 7.1, 15.5 | 1.36, 2.72; 8.1, 15.1 |
| `grown`, warm; cold | 4.3, 9.6; 26, 47 | 5.3, 11.0; 29, 48 |
| `third-fails-behind`, warm; cold | 1.9, 5.6; 8.0, 10.0 | 2.0, 5.6; 7.9, 10.1 |
| `default` with `cpu = 0.25`, warm; cold | 0.46, 4.5; 2.5, 3.9 | 0.43, 4.9; 2.1, 3.3 |
| `throttled-phones` shrunk four times: cold clients that never finish | 2 | 11 |
| 51 bad links that neither cut flows nor drop long datagrams: time and bytes, as multiples of a plain request's (geometric means) | 0.89, 1.16 | 1.03, 1.11 |
| The six links that cut flows: time | 1.7 to 6.0 | 1.1 to 2.8 |
| The caches' processor time | 1.1 to 3.8 times that of streams | |

On real sockets the pull had 0.89 and 1.14 on 30 such links. The same run for streams never got its turn on the machine.

## The choice

Where caches are full the two tie, since the caches' links decide. Everywhere else the pull is one to three round trips ahead, and long deltas are most of what phones fetch. Streams would have made those loads a third to twice as slow as the last release.
They win on processor time, and on paths that are hostile to datagrams. The first didn't show in the waits even at a quarter of a core, and the second is the fall-back's job in either design.

My first figures pointed the other way. With UDP off, the old binary had 8.2 and 40 s on `grown` against 8.8 and 46, for a third of the processor. I took that for a win, but it was only the overloaded loads' tie.

## What streams need

| Trial | Result |
|---|---|
| The scheduler of the pulls, unchanged | 1.49 times a plain request's time and 1.68 times its bytes at the median. In slow start half of all bytes are in flight, so every move is paid twice |
| Deal a block only when a stream is about to send it | 1.05 and 1.10. The scheduler now deals so where datagrams are blocked |
| A window in the carrier instead, so that the scheduler needn't know | No better once the scheduler knew, and a cache of 0.5 queues each request anew. Dropped, except for a racer |
| Several flows behind a policer | 1.8 times as slow, against 1.16 for one |
| Keep the question's connection for a snapshot's ranges | It saves a handshake, but a question without `connection: close` shows the path that it names no period. Dropped |

Hyper's client can't pipeline. So requests are written by hand, and Hyper is lent the connection for each reply. My first order of headers differed from Hyper's, which told the path the client's release. The test of captures caught that.

## Paths that cut flows

A sealed record has 16,384 bytes, so a flow that is cut at 16 kB brings nothing of a delta. A link therefore asks for three quarters of what its stopped flow brought, on five connections at once.

| Step | `censored-phones` with flows cut; p99 warm, with datagrams and without |
|---|---|
| Short flows after a silence on an idle line | 4.3 and 6.0 s |
| Take a long delta's outline from the fragments that came, since five parts are 18 kB and never all arrive. Replace a short flow that dies early. Use five flows, since eight overflow the line's queue and are then cut for their repeats | 3.0 and 5.4 s |
| Let the links share that a cut is likely, though not its length | 2.8 and 3.9 s |

The length isn't shared, or one cache could mark a client by the ranges that it asks of others.

### A policer looks like a cut

Behind a policer TCP stops after the burst, and is often silent for seconds. The silence also refills the policer, so the first short flow comes whole. Five more then starve each other and the silent flow, and each was replaced in turn.
These are 300 clients of `throttled-phones`, all policed and without datagrams:

| Rule | Warm p99, s | Cold p99, s | Connections | With flows cut and no datagrams: warm, cold |
|---|---|---|---|---|
| As above | 40 | 6 never finish | 6,485 | 3.8, 7.6 |
| Never suspect a cut | 12.8 | 93 | 1,338 | Not run. Single clients took 20 to 50 times a plain request's time |
| Go back to one flow whenever a short one stops | 23 | 4 never finish | 2,882 | 10.2, 14.5 |
| Wait until two links have stopped at the same length | 17 | 2 never finish | 3,707 | 6.1, 11.9 |
| **Give the suspicion up once more short flows have stopped than have come whole, or the silent one goes on, and then wait 16 times as long** | 13.2 | 66 | 1,853 | 4.2, 8.1 |

A liar can set that flag by pausing, and so slow a censored client's download by seconds.

## Throttled datagrams

The race of [the earlier entry](../speed/racing-a-stream-against-pulls.md) is now the carrier's, and nothing is switched: the stream works from the end of a link's bytes towards the pull, for as long as its replies keep their lead.

Three versions failed. One compared the stream with what the pulls brought meanwhile, but its first window pushes their pieces back in a shared queue, so it won on every slow line. One compared it with the pulls' first half second, in which they are still starting. One asked for 14,480 bytes, whose last 235 come a round trip late because of the reply's head.

## Only IPv6

Servers are listed by IPv4 address, so a client behind NAT64 got nothing. It now looks up `ipv4only.arpa` when an address has no route, which costs one round trip. Trying the well-known prefix blindly would save that, but many networks have another.
My first version also translated a proxy's address. A model that tested it showed that a name server could then collect the proxy's login and the client's guards.

## Where it ends

These are p99 seconds on `censored-phones`, shrunk three times, on the fresh seeds 11, 12 and 13.

| Group | Warm | Cold | Target |
|---|---|---|---|
| Flows cut at 16 kB | 3.4, 3.2, 3.3; without datagrams 3.2, 3.3, 6.8 | 5.9, 7.5, 6.8; without 6.7, 5.0, 5.4 | 3; 10 |
| Only IPv6 | 1.2, 1.2, 1.3; without datagrams 1.5, 1.8, 1.7 | 3.4, 3.5, 3.7; without 5.0, 4.3, 3.5 | 2; 5 |

The warm clients with cut flows miss by a tenth. At a round trip of 300 ms the longest delta needs 0.4 s for its question, 0.6 s to find the flow dead, three round trips for the first short flow and the others' requests, and 0.4 s on the line, which is 2.3 s with no loss.
Meanwhile the machine asks the other guards, whose answers share the line.

One fault got past every simulation: the link dropped its wait for a datagram between polls, so a real socket woke nobody (783fb07f). The simulated sockets keep their wakers, and I had landed before a run on real ones.
