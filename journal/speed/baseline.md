# The baseline's herd

Tag `baseline`, 7881e02. 40 caches at 100 Mbit/s, 200,000 clients in 5 s, round trips of 30 to 250 ms, 8,000 relays, on
one machine of 32 virtual cores.

| Run | Warm p50 | Warm p99 | Cold p99 | Requests a warm client | The rig |
|---|---|---|---|---|---|
| `scenarios/herd.toml`, one period, three runs; idle machine | 3.4, 9.7, 3.8 s | 18.4, 24.1, 22.8 s | 38.4, 43.5, 42.0 s | 2.9 to 6.2 | Saturated: the link's process took 280 to 315 s of CPU, the cores waited 130 to 210 s for their host, and the generator was 0.15 to 0.8 s late at p99 |
| `bench/herd/herd.toml` of that commit, three runs, clients giving up after 18 s; idle machine | 3.7, 2.7, 2.2 s | never, 17.2, 14.1 s | never | 2.6 to 3.3 | Saturated: the link was 2.8 to 3.5 s late at p99 |
| The same bench a few commits earlier, two runs; faster cores, shared with builds | 0.45, 0.44 s | 1.20, 1.18 s | 5.38, 5.25 s | 1.24, 1.27 | The link was 0.03 to 0.06 s late |

The first two rows mostly measure the link emulator, so later figures are not a twentyfold gain of the product. The third is
the fair starting point. They do show a real fault: once the network was slow, clients hedged 0.3 to 1.1 million times and
made it slower. [The herd](the-herd.md) goes on from there.
