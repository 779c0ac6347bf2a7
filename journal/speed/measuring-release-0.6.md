# Measuring release 0.6 against 0.5.1

[Performance](../../docs/performance.md) gives ranges, and this has the runs behind them. A virtual machine of 32 AMD EPYC cores ran the two releases in turn, as release builds. The checker passed every run, and none was void.

## The herd

An earlier comparison ran four loads at once, and [many of its runs were void](sockets-and-the-simulator.md#the-closing-comparison). This time each small load had the machine to itself, and the run with maps began 125 s after the one with lists, so that their waves wouldn't meet.
The host withheld at most 27 s of its cores from a run of 400 s, and no cache was still building as its clients came. Caches still waited for a core for 21 to 49% of the time that they wanted one.

Seeds 70621 to 70623 ran 9322ac4d. The download then [lost four rules](every-miss-and-its-attempt.md#rules-that-gained-nothing), so seeds 70631 to 70633 ran again. That build differs from the release only for streams on links under 400 kbit/s.
Figures are p99 seconds, warm and then cold. The two sets have different seeds, so they don't measure that change.

| Load | 70621 | 70622 | 70623 | 70631 | 70632 | 70633 |
|---|---|---|---|---|---|---|
| `default --shrink 2` | 0.736; 2.03 | 0.688; 1.63 | 0.688; 1.82 | 0.696; 1.68 | 0.736; 2.14 | 0.688; 1.74 |
| On simple paths | 0.512; 2.05 | 0.508; 1.66 | 0.508; 1.86 | 0.504; 1.60 | 0.512; 2.43 | 0.508; 1.82 |
| The same with 0.5.1 | 0.508; 1.57 | 0.508; 1.25 | 0.504; 1.46 | 0.504; 1.14 | 0.512; 1.87 | 0.504; 1.38 |
| `third-fails-behind --shrink 8`, on simple paths | 3.01; 11.0 | 3.26; 11.0 | 3.10; 11.0 | 2.98; 10.8 | 3.10; 10.5 | 3.01; 10.6 |
| The same with 0.5.1 | 3.30; 11.1 | 3.58; 10.6 | 3.55; 10.4 | 3.17; 10.8 | 3.55; 10.4 | 3.23; 10.9 |
| `grown --shrink 3`, the ordinary hour | 2.08; 16.6 | 2.08; 18.2 | 2.08; 16.6 | 2.08; 18.4 | 2.08; 16.3 | 2.18; 16.6 |
| Its failures | 9.34; 39.4 | 5.38; 32.0 | 10.1; 49.7, and one gave up | 5.63; 32.5 | 8.70; 39.4 | 4.99; 30.5 |
| Their floors | 5.60; 25.7 | 2.46; 18.1 | 6.13; 26.9 | 2.62; 18.8 | 4.95; 25.1 | 1.90; 16.8 |
| With maps, the ordinary hour | 1.39; 2.91 | 1.44; 3.14 | 1.47; 3.20 | 1.38; 3.23 | 1.38; 2.56 | 1.38; 2.82 |
| Its failures | 2.27; 3.68 | 1.71; 3.55 | 2.53; 3.81 | 1.76; 3.90 | 2.53; 3.42 | 1.81; 3.01 |

The ordinary hour has only about 33 cold clients, so their p99 is their slowest, and can beat its floor by luck.

**A cold start on simple paths is slower than in 0.5.1 on every seed,** by 27 to 40%, though the median is within 11%. Deleting the four rules had gained on it in simulation, and these runs show no such gain. I didn't trace it. Where a third of the caches fail, a cold client also makes 26 to 28 requests in place of 16 to 18.

**The lab of 0.5.1 has the true paths too,** though the comparison above was made in the belief that it didn't. So f84debaa and edf5acb2 then ran in turn on those, each with its own lab. The checker passed every run, and none was void.

| Load | Seeds | 0.5.1 | 0.6 |
|---|---|---|---|
| `default --shrink 2`, warm | 80511 to 80515 | 0.768, 0.744, 0.712, 0.728, 0.728 | 0.752, 0.728, 0.688, 0.704, 0.704 |
| Cold | | 2.08, 2.00, 1.87, 2.02, 1.78 | 1.89, 1.73, 1.74, 1.89, 1.81 |
| The median cold client | | 1.23, 1.20, 1.12, 1.25, 1.14 | 1.33, 1.26, 1.14, 1.31, 1.20 |
| `third-fails-behind --shrink 8`, warm | 80521 to 80523 | 6.21, 7.10, 5.82 | 5.63, 6.40, 4.74 |
| Cold | | 10.6, 11.0, 10.6 | 9.60, 9.73, 9.73 |
| MB that the authorities sent, beside about 500 from caches | | 13.7, 13.8, 10.5 | 1.0, 1.4, 0.6 |

The whole calm run, generators included, took 13% more processor time with 0.6.

These ran once, on seed 70610, before the download's last changes.

| Load | p99 | Floors |
|---|---|---|
| `default --shrink 2` | 0.704; 1.84 | 0.25; 0.76 |
| On simple paths; the same with 0.5.1 | 0.508; 2.08, and 0.508; 1.49 | The same |
| `nginx --shrink 2`, which waited for a core 76% of the time | 3.23; 4.67 | The same |
| `tor-sizes --shrink 2`, where that was 51% | 34.3; 38.4 | 5.53; 25.8 |
| `third-fails-behind --shrink 8` | 6.08; 10.6 | 2.87; 7.09 |
| `throttled-phones` | 6.91; 34.3 | 4.02; 25.2 |

## Everything else

These are of 5d058495. The rounds had seeds 70601 to 70603, with one period at 8,000 relays and two at 50,000. The two sizes ran side by side, on cores of their own.

| In the order of the runs | 0.5.1 | 0.6 |
|---|---|---|
| 8,000 relays: seconds from the cut until all serve | 0.767, 0.735, 0.739 | 0.735, 0.747, 0.738 |
| 50,000, the worse period | 1.41, 1.36, 1.43 | 1.26, 1.37, 1.32 |
| A new relay's receipt there, p99 | 1.66, 1.23, 1.56 | 1.36, 1.15, 1.26 |
| Sealed deltas a second, on one core | 11,777, 13,162, 15,408 | 14,576, 13,779, 14,335 |
| On four | 54,302, 48,385, 64,429 | 63,297, 58,924, 60,243 |
| µs for a delta by datagram, at 2,000 a second | 107, 117, 100 | 105, 97, 103 |
| By stream | 172, 147, 142 | 165, 163, 172 |
| Peak MiB of a cold `fetch` at 50,000 relays | 26.5, 26.8, 26.4 | 27.2, 27.4, 27.4 |

Tor ran once, as nine authorities and a cache on 16 cores, with only loopback. Its cache served 7,328 to 7,733 diffs and 837 to 1,056 consensuses a second on one core.

I first ran the comparisons with nginx and Arti, and the phone's library, on the other 16 cores meanwhile. That was a mistake, for the cores seem to be shared in pairs: Arti's warm time varied from 52 to 82 ms.
There the cache served 13,872 small deltas a second against nginx's 19,347, and a stored map took 40 ms. The page has a repeat of those two on the idle machine, at e16c2e3e.

**A plain request on a new connection costs a cache 64 µs, where 0.5.1 took 54,** while nginx took 46 and 49 beside them. With 16 kB it is 62 against 58. `strace` shows the same system calls in both releases, and I didn't profile it.
