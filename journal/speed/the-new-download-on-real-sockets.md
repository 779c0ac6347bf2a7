# The new download on real sockets

The scheduler of blocks and the fair port were tuned in the simulation, and first met real sockets on an idle machine at 2440692.
The old side was 0.2's product under the same lab. The seeds were 41870 to 41872.

## What the simulation foretold

The simulated runs are at 3d5bd76, on other seeds and so with other deltas. Warm and cold p99, in seconds:

| Load | Simulated | Real |
|---|---|---|
| `default` | 0.49, 2.08 (delta 2.9 kB) | 0.52, 1.98 (2.6 kB) |
| `silent` | 0.61, 2.24 | 0.65, 2.24 |
| `streams` | 0.75, 3.30 | 0.78, 3.39 |
| `bad-busiest` | 0.63, 3.65 | 0.68, 3.36 |
| `deltas-20k` | 0.50, 0.83 | 0.53, 0.86 |
| `rush` | 2.72, 4.67 | 2.69, 4.86 |
| `far-and-slow` | 4.3, 33.8 | 4.6, 32.0 |
| `forged-junk` (simulated at 4bda2b6) | 0.53, 4.74 | 0.94, 3.97 |
| `third-fails` (simulated in mid-work, shrunk 4 times) | 2.8, 7.0 | 7.2, 18.7 |
| `stopped` | 20 of 20 finish | 13 of 20 |

So it is good to 10% on the first seven, and can't be trusted on the last three. It charges no processor time, which may explain the flood.

## What got worse

- **A rush,** for warm clients: 2.7 s against about 1.2. The simulation shows it too, so it can be traced there. The pool of unproved datagrams is not the cause.
  Padding is an untested guess.
- **A third of the caches failing,** for everyone: 7.2 and 18.7 s against 2.5 and 11.1, though the delta was a quarter larger.
- **Streams,** by 2 to 4%. Twelve ranges double a cold client's requests and gain nothing, where the model promised 0.36 s.
- **Goodput under overload,** from about 85% of the peak to 76%. The simulation counts ten times as many hedges.
- **Warm clients on idle links,** from 0.26 to 0.43 s in one unpaired run.

The first, second and fourth all have full links and long queues. The likeliest common cause is that the budget for extra requests grows with the time
waited, which is when the links can least afford them. That has not been tested.

## Why it was kept

The old download let one address, or one range's flood, take cold waits to 22 s; it never finished on a policed or interrupted line; and its lengths told the
path which period a client held. The new one closes those, and takes a third off the usual cold wait. The aim was half, and a smaller machine. It is larger:
3,844 lines against 3,165, with 26 constants against 58.
