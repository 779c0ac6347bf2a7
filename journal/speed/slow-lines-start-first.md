# Slow lines start first

[A later entry](a-head-start-needs-a-line.md) bounds the head start, which a flood could use.

In `grown`'s herd, with whole lists, cold clients waited 38 to 42 s at p99. The target is 28, and the floor 21.

Traces of the slowest simulated clients showed two causes.

1. **A slow phone got its turn when a fast one would have, and then needed 15 s more.** A snapshot's pull now gets a head start of the time that the snapshot takes at the rate which it asks for. Round trips already had such a rule.
   The server knew that rate before, so it learns nothing. A liar gains at most the time at 1 Mbit/s: 4 s at 8,000 relays, and 24 s at 50,000. Its range's share still binds it.
2. **The first to come ended up last.** Caches promised them 2 to 4 s, and deltas that came later passed them for 15. After 10 s they gave up every place, and joined the ends of other lines.
   A client now keeps a place for as long as it is waiting for any other promise. That never lengthens its wait for liars.

These are simulated, on seed 1, with `grown`'s second period alone and three lags in place of 47. The half has 11 caches, of which three fail, and 14,000 clients. [The patch](uplink/cold-trials.patch) has the trials.

| Cold p99 and maximum, s | Whole; floor 21.2 | Half; floor 10.8 |
|---|---|---|
| Before | 39.9, 55.3 | 29.4, 32.0 |
| Places kept | | 29.2, 30.5 |
| Head starts | 36.4, 45.6 | |
| **Both** | **34.8, 42.5** | **23.0, 27.1** |
| And 8 s for streams, whose rate is unknown | 34.8, 38.4 | |
| And no back-off while under 2% is lost | 35.8, 40.4, with the next row | 24.8, 30.7 |
| And no share of the client's line for a silent server | 35.3, 38.9 | |

Warm waits didn't move. The last three gained nothing at p99, and were left out. Ignoring rare losses did take a second off the median, but would be unfair to TCP.

My first trial shortened the promise by the head start, and I ran it at a third of the size. It gained nothing. The thin uplinks of a shrunk run probably make every client's line look slow.

## The roofline

The live caches and the authorities sent 141 MB/s, which is all that they have, for 33 s. The last clients come after 10 s, so with headers no order can give a p99 under about 23 s. The median is now 24.8.
The rest is 12 s. A first flight of three datagrams measures a line only roughly, and a stream not at all. At 300 ms and 0.5% loss a pull gets about 200 kB/s whatever its line. And a client takes a slow cache for its own full line, and then asks no other.

## On real sockets

A test then found that liars gained too much, so [head starts were bounded](a-head-start-needs-a-line.md). These are whole runs of `grown` on 32 cores, in turn, on seeds 84301 to 84303. They include all changes between the two commits.
The checker passed each. Caches were short of cores for 21 to 47% of the time, and no gain exceeds the spread of the seeds.

| p99, s | 4a2ed47f | 390aea42 |
|---|---|---|
| Lists, ordinary hour: warm; cold | 2.08, 2.08, 2.03; 16.9, 16.6, 17.2 | 2.11, 2.00, 2.05; 17.2, 17.4, 16.6 |
| Lists, herd: warm, with floors of 7.3, 8.3 and 0 | 10.1, 10.6, 5.38 | 9.98, 10.5, 5.12 |
| Lists, herd: cold, with floors of 20.2, 23.8 and 14.2 | 46.1, 45.6, 35.3 | 39.4, 41.5, 32.0 |
| Maps, ordinary hour: warm; cold | 1.46, 1.42, 1.39; 3.36, 2.85, 2.62 | 1.41, 1.38, 1.36; 2.82, 2.56, 3.36 |
| Maps, herd: warm; cold | 2.94, 2.94, 2.50; 4.22, 4.54, 3.58 | 2.59, 2.56, 2.11; 3.78, 3.65, 3.33 |
