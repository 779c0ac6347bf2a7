# Plain HTTP waits for a slice

`bench/one_cache.py rate` asks a cache and nginx for the same bytes, on one core each, with a new connection each time. The cache has fallen back since 0.4. **This is explained only in part, and not fixed.**

| The cache's rate as a share of nginx's, in three runs | 0.4 | 6f3297ca |
|---|---|---|
| A delta of 2 kB | 0.92, 0.91, 1.02 | 0.84, 0.84, 0.79 |
| A snapshot of 464 kB | 0.70, 0.70, 0.69 | 0.59, 0.48, 0.56 |

Release 0.4 had an idle machine, and the later build ran beside other benchmarks.

## The cause

Both builds then ran in turn under `perf` and `strace -c`, on a busy machine. The later one may have lacked link-time optimisation, so the counts are surer than the times.

| For each reply | Delta, 0.4 | Now | Snapshot, 0.4 | Now |
|---|---|---|---|---|
| CPU, µs | 43, 36, 34 | 44, 38, 44 | 168, 150, 124 | 152, 199, 182 |
| The share of that in our own code | 15% | 22% | 14% | 22% |
| `epoll_ctl` | 0.04 | 0 | 0.2 | 2.0 |
| `epoll_wait` | 0.03 | 0.03 | 0.03 | 1.0 |
| All system calls | 7.0 | 7.0 | 8.5 | 12.3 |

**A snapshot.** A cache tries each connection on the spot, and gives it to the reactor only if it must wait. In 0.4 a snapshot on an idle link didn't wait. [The line now also shares out the processor](a-line-as-fast-as-the-scarcer-resource.md), in slices of about 190 kB, and reads its datagrams between two slices.
One snapshot overdraws a slice. So the next joins the reactor and the line, and costs a pass of the whole loop.

**A delta** makes the same system calls as before. The extra time is in our own code, where no function has much over 1% of the profile. I didn't trace it further.

## Options

Both were only reasoned.

| Option | Why not |
|---|---|
| Let a snapshot go at once while the line is empty | The line is empty just when questions lie unread in the kernel, so they would wait behind snapshots again |
| Count less work for bytes that aren't sealed, since `sendfile` copies none | That is the right cure. But it changes the measured speed by which the line makes its promises, so every overload would need running again |

The benchmark's link has no limit. A cache of 1 Gbit/s sends at most 270 snapshots a second, so 40 µs more for each is 1% of its core.
