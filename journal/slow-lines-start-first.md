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
