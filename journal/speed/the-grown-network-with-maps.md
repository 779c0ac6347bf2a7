# The grown network with maps

`lanternway-lab run scenarios/herd/grown.toml --set 'clients.holds="map"' --seed N`, on real sockets and 32 idle cores, at `ee47a61`. No seed had been used before.
Every client finished, the generator was 3 ms late at p99, and the checker passed all five promises.

| p99, s | Target | Seed 71401 | 71402 | 71403 | Whole lists, at `2aa7ca0`, on other seeds |
|---|---|---|---|---|---|
| Ordinary hour, warm | 1.2 | **1.41** | **1.44** | **1.44** | 2.0 to 2.1 |
| Ordinary hour, cold | 3 | **3.42** | **3.46** | **3.42** | 16.6 |
| Herd with failures, warm | 2.5 | 2.40 | 1.66 | 2.46 | 7.0 to 10.2 |
| Herd with failures, cold | 5 | 3.78 | 3.52 | 3.68 | 38 to 42 |

A warm client took 33 kB and a cold one 390 to 400 kB. Each hop of each circuit then sends a proof of 562 B, so a circuit costs 1.7 kB.
A sleeper saves about 70 kB, which pays for some forty circuits. A running client saves about 5.5 kB a period, which pays for three. So the map shortens waits and spares the caches, but a busy client receives more bytes in all.

## How it got there

Simulated, on seed 1:

| | Ordinary hour: warm, cold | Herd: warm, cold | The herd's warm p99.9 |
|---|---|---|---|
| The list's models | 1.34, 3.42 | 2.50, 5.38 | 16.0 |
| [A fifth fewer bytes](the-bytes-of-a-map.md), and no second source for the snapshot's size | 1.30, 2.66 | 2.53, 3.81 | 16.6 |
| [Two faults of the download](a-flight-is-not-one-packet.md) | 1.28, 2.59 | 2.24, 3.71 | 3.0 |

## The misses

The caches are no longer the limit. In the ordinary hour their uplinks are a tenth full, and the floor by bytes is 4 ms.

**Warm.** A tenth of the clients can't use datagrams, and don't know it. In the simulation they were 57 of the 69 above the p99, and without them it is 1.02 s.
Such a client waits 0.33 s before it tries a stream, and then needs a round trip for the handshake and one for each of TCP's flights. A delta over 43 kB takes three flights.
At 300 ms that is 1.53 s, and at 220 ms 1.2 s. To meet the target a client would have to remember that datagrams fail, or open a stream beside every question. The second would cost each cache a handshake for every client. I tried neither.

**Cold.** About a hundred clients are cold, so the p99 is the slowest or the next. A tenth have 200 kB/s. With headers, 400 kB take them 2.1 s, and three round trips of up to 300 ms and 80 ms of decoding make 3.1 s.
So the target lies at the floor of the worst placed client. The lab's relays take 7.7 B each, and Tor's 5.3 to 6.8.

**Not explained:** real sockets were 0.15 s slower warm, and 0.8 s slower cold, than the simulation of `359c375` on other seeds. Later changes to the download lie between the two, and I didn't separate the causes.

**The herd's target depends on which caches fail.** Simulated seed 2 gives 2.91 and 6.27 s. Its slowest warm clients had two silent guards. A client that has heard nothing at all may merely be far away, so it shows itself to a third server only after 1.98 s.
Two round trips then make 2.6 s. That wait is what bounds who sees a distant client, so I left it.
