# A lab that tells the truth

On one machine, release 0.4 gave warm clients 0.51 s at p99. On separate machines it gave 1.0 s, and its caches' threads were 90% busy.
The lab gave each cache a whole fast core, and the simulation an infinite one. Its paths were also kinder than real ones in five ways, which `clients.simple_paths` now names.

**"Today", in later comparisons, is commit 83474f8f, "Limit caches' processors, and make the herd's paths true".** Its cache and its download schedule are those of 0.4.

## A share of a core, on sockets

| Means | Verdict |
|---|---|
| Pin several caches to a core | Not built. A popular cache takes what its idle neighbour leaves, and only shares like a half or a third exist |
| A cgroup's quota | Not built. It needs root or a delegated controller, and its usual period of 100 ms would show in the waits |
| Sleep inside the cache's task | Not built. It would miss the cache's other threads |
| **Read the process's clock every millisecond, and stop it while it is ahead** | Chosen. It needs no privilege and counts every thread |

Three caches that each needed 0.27 of a core gave 0.264 s when held to a half, and 0.272 s when held to 0.3. The round trips alone take 0.26. So the stops add little of their own.

## In the simulation

The server is charged at its port, and in its key's `open`, so only work that it really does is counted. Its task isn't polled while it is in debt.
Making the port seem empty instead would have been simpler, but the server takes an empty port to mean that it has time to spare.

One real cache was profiled twice with `perf`, on a busy machine:

| Work | µs | Of which |
|---|---|---|
| A datagram that is ignored | 8 to 9 | |
| A delta by datagram | 118 to 199 | X25519 70 to 136, `sendmsg` 21 to 30 |
| A delta by stream | 190 to 203 | X25519 97 to 110 |
| A snapshot by datagram | 2,630 to 3,190 | `sendmsg` 1,290 to 1,620 |
| A snapshot by stream | 910 to 930 | |

My first, guessed costs were half as large, and showed no loss at half a core. The costs in `costs.rs` come from the table, rounded up because real caches in a wave took more still. They were not fitted to the waits below.
They are about a fifth under what a real cache takes in a calm wave, since waking and background work are free.

| `small-caches`, simple paths: warm, cold | Simulated | On sockets | Pinned, on another machine |
|---|---|---|---|
| A whole core | 0.51, 1.26 | | |
| A half | 1.07, 1.98 | 1.01, 1.90 | 1.06, 2.1 |
| A third | 3.6, 8.7 | | 2.56, 6.2 |
| A quarter | 20, 23 | | 10.5 warm, with the generator late |

Near the edge the two differ. Three even caches gave 1.14 s on sockets and 0.50 simulated with 0.22 of a core. With 0.18 they gave 4.5 and 2.9, though the generator was 0.11 s late.

## Today's figures

These are simulated p99 seconds, on seeds 1 and 2. The scenario `third-fails-behind` is that of commit 9fee9f6e.

| Load | Simple paths | Default paths |
|---|---|---|
| `default`: warm; cold | 0.50, 0.50; 1.25, 1.39 | 0.89, 0.90; 1.84, 2.14 |
| `default`, `cpu = 0.5` | 1.06, 1.06; 1.73, 2.14 | 1.78, 1.70; 2.72, 2.88 |
| The same, in its third period | 1.04, 1.04; 1.90, 2.05 | 0.26, 0.26; 1.71, 2.08 |
| `third-fails-behind`, `cpu = 0.5`, with cold floors of 4.8 and 5.25 | 6.85, 7.04; 11.6, 12.2 | 21.5, 22.3; 22.5, 26.9 |
| `small-caches`, `cpu = 0.25`: warm | 20.0, 20.2 | 23.0, 22.8 |
| `all-caches-restart` | 20.5, 20.7 | 23.3, 24.1 |
| `ten-times-the-clients`, with floors of 8.45 and 8.83 | 55, 58, in 37 and 40 requests | 19% and 28% give up |
| `lasting-overload` | 65% and 68% give up | 73% and 75% give up |
| `third-fails` | 2.11, 2.40 | 5.25, 6.66 |
| `late-list`, from its publication | 4.1, 4.1, in 16 requests | 6.6, 6.1, in 28 and 27 |
| `overstated`: warm; cold | 0.90, 0.95; 4.2, 4.5 | 1.89, 2.00; 4.6, 5.1 |
| `policed`, as a multiple of curl | 1.18, 1.15 | 1.27, 1.27 |
| `grown`, seed 1, ordinary hour: warm; cold | 2.08; 20.0 | 2.00; 17.2 |
| `grown`, seed 1, with failures | 10.1; 43 | 10.0; 44 |

- With simple paths and no `cpu`, `small-caches` gives exactly the figures of release 0.4's lab.
- On the default paths, a first period is slow because padded questions overflow the popular caches' inbound links: 93 MB of 481 in `small-caches`.
- Keeping guards is the one change that helps. After one wave, clients have moved to guards that have room.
- The floor counts only bytes on uplinks, so it is the same on both kinds of path, and with any `cpu`.

## Smaller choices

- The real client's code draws the four guards, from a list whose capacities are the scenario's popularity. Imposed guards would have been asked even after they left the list.
- The link translates shared addresses. Giving each client a range of ports would have left six each, with 10,000 to an address.
- The inbound queue comes before the delay, so that a packet is scheduled once. Arrivals can exceed the link's rate for a moment.
- `third-fails-behind` first spread its lags evenly from 2 to 30, which made the warm floor 5 s. The separate machines had floors of 0 and 5.3 s, and the lags now give about those.
- Twenty million clients, as 100 slices of `default` on simple paths, took 9.5 minutes on eight cores. They waited 0.50 s warm and 1.36 s cold. One collapsing simulation of 200,000 already takes 15 GB.
