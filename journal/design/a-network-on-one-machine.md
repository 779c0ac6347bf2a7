# A network on one machine

## The problem

The herd's waits are round trips and queues. A warm refresh is two round trips, a cold one is mostly slow start, and the
design question is whether a 3 kB reply can pass a 680 kB one. Loopback has none of that, and the kernel at hand has
`tbf` and `htb` but neither `netem` nor `fq`.

## Options

| Option | Why not |
|---|---|
| Clients sleep for their round trips; `tbf` on each cache | TCP sees a path of 50 µs: no slow start, and a connection is held for no time. The queue is inside the sender, where the kernel pushes back on it, which a router doesn't |
| A TCP proxy that delays bytes | Twice the sockets, and again no slow start or loss |
| A delay line behind a TUN device | Chosen (3ccc8e5). Real TCP at both ends, a round trip of its own for each client, drop-tail queues outside the sender, no root |

The first two were rejected on paper. Every node keeps its loopback address, and routing rules divert only packets to or
from 127.128.0.0/9, where each client binds an address. A path is a function of that address and the seed, so the link
needs no word with the load generators. A first check gave 101 ms to connect and 208 ms for a reply on a 100 ms path.

## The rig was the first bottleneck

I had reckoned on 4 µs a packet. In a virtual machine it is several times that; the largest single part is waking the socket's reader.
40 caches and 200,000 clients, on a 32-core machine that was busy with builds:

| Rig | Link late at p99 | Warm p99 |
|---|---|---|
| Each segment alone, 8 threads (f68423b) | 2.8 to 3.1 s | never |
| Bursts of 8 segments as one packet, 10 threads; generators nap 1 ms between polls (not committed alone) | 0.7 to 2.6 s | 2.5 to 10.5 s |
| And the other processes at nice 15 (c761d49) | 0.03 to 0.06 s | 1.2 s |

The last step was the surprise. The link's threads had only three quarters of a core each: every process that a packet
woke displaced the thread that had delivered it. On an idle machine with slower cores the link still ran 1.8 s late, until
it had 14 threads and the client sent fewer packets (see [the herd](../speed/the-herd.md)).

So the link and the generator each report their own lateness, and both count in the waits. A figure whose link was more
than about 50 ms late measures the rig.

One such figure is kept, because the error favours the peer. With Tor's sizes the link runs 0.8 to 1.0 s late, and nginx's
warm p99 is 9.5 to 10.9 s. With 10 caches and a quarter of the clients the link is on time, and that p99 is 36.9 s (cold
44.0 s): over a quarter of the bytes are dropped, and connections sit in TCP's back-off. A late link seems to act as a deeper queue.

## Light clients

Decoding and verifying costs milliseconds, so 40,000 clients a second can't each do it. A light client runs the real
download code and compares each byte with a reply that its process verified once. One in 500 of each class is the real
client, on a thread of its own, and its p99 is printed beside the class's.

The generator first fetched its clients' old documents as text, 30 MB a process. Behind slow caches that made it 10 s late.
It now walks back by deltas, as a cache does (8b3c689).

First choices are quantiles of the log-normal and not samples, scaled until the busiest is exactly 8 times the mean. With
40 samples the busiest would vary severalfold from seed to seed.

## What it doesn't model

A client has one round trip to all caches. Nothing is lost except in a full queue. Requests and traffic among servers
aren't rate-limited. All figures are with BBR, the machine's default.
