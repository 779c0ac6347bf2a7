# What the fixes of 0.7 cost

About a hundred commits, with new rules for queues and a new peer version, had never been timed on real sockets. Release builds of 0.6 (67056cc8) and of the new code ran in turn on a virtual machine of 32 AMD EPYC cores, each with its own lab. The checker passed every run, and none was void. Each cell has three seeds, in order. [Performance](../../docs/performance.md) has the commands.

**No p99 wait grew by more than the runs vary. An authority needs 6 to 8 MiB more, and perhaps a tenth more processor time. A round after a partition merges fewer votes.**

## The main job, after the last fixes

These are of cc26b2e1, on seeds 10421 to 10423 and an idle host. Waits are p99 seconds.

| `default --shrink 2` | 0.6 | 0.7 | Floor |
|---|---|---|---|
| Warm | 0.728, 0.728, 0.720 | 0.736, 0.720, 0.720 | 0.25 |
| Cold | 1.82, 1.74, 1.84 | 1.70, 1.34, 1.68 | 0.76 |
| On simple paths, warm | 0.508, 0.508, 0.508 | 0.508, 0.512, 0.508 | 0.25 |
| Cold | 2.00, 1.74, 2.08 | 1.74, 1.38, 1.78 | 0.76 |

## The other loads on one machine

These are of 6cb5f434, on seeds 10401 to 10403. The host withheld at most 10 s of its cores from a run of four minutes. Times are seconds, and waits are p99.

| | 0.6 | 0.7 | Floor |
|---|---|---|---|
| `default --shrink 2`, warm | 0.712, 0.712, 0.712 | 0.704, 0.728, 0.712 | 0.25 |
| Cold | 1.66, 1.79, 1.84 | 1.33, 1.57, 1.65 | 0.76 |
| 3.3 times the links: of 45,000, without a list | 26,567; 26,524; 26,660 | None | |
| Their wait | Never | 31.4, 30.6, 31.1 | 25.8 |
| Share of the links that carried lists | 19, 19, 19% | 80, 81, 81% | |
| `caches.cpu=0.06`: of 15,000, without a list | 12,279; 12,133; 12,127 | 4,626; 3,138; 4,334 | 6.9 to 7.0 |
| 8,000 relays: cut to six signatures | 0.370, 0.371, 0.385 | 0.384, 0.371, 0.370 | 0.2 |
| Until all authorities serve | 0.740, 0.732, 0.754 | 0.756, 0.732, 0.731 | 0.3 |
| From six signatures until caches serve | 0.301, 0.293, 0.269 | 0.285, 0.289, 0.271 | |
| A listed relay's receipt, median | 0.758, 0.760, 0.766 | 0.670, 0.678, 0.669 | 0.2 |
| p99 | 1.05, 1.15, 1.11 | 0.81, 0.88, 0.94 | 0.36 |
| An authority's processor time | 2.90, 2.65, 2.67 | **3.08, 2.86, 2.96** | |
| Its peak MiB | 64, 65, 64 | **70, 71, 70** | |
| A cache's peak MiB | 41, 42, 42 | **43, 43, 44** | |
| 50,000 relays: cut to six signatures | 0.655, 0.706, 0.640 | 0.762, 0.712, 0.621 | 0.2 |
| Until all authorities serve | 1.24, 1.29, 1.19 | 1.30, 1.25, 1.22 | 0.3 |
| From six signatures until caches serve | 0.676, 0.634, 0.653 | 0.655, 0.580, 0.554 | |
| A listed relay's receipt, median | 0.756, 0.770, 0.756 | 0.739, 0.738, 0.742 | 0.2 |
| p99 | 1.37, 1.38, 1.40 | 1.09, 1.16, 1.13 | 0.36 |
| An authority's processor time | 10.7, 9.9, 10.2 | **11.5, 10.6, 11.7** | |
| Its peak MiB | 186, 184, 184 | **192, 192, 192** | |
| A cache's peak MiB | 122, 122, 122 | **132, 130, 130** | |

The two sizes of round ran side by side, on cores of their own, for one period.

The next are of 9e2a9d19, on seeds 10411 to 10413. That host was busier: it withheld 303, 487 and 8 s from the old runs of six minutes, and 248, 13 and 235 s from the new.

| | 0.6 | 0.7 | Floor |
|---|---|---|---|
| Ten times the links: of 45,000, without a list | 37,059; 37,668; 36,802 | 1, 2, 2 | |
| Their wait | Never | 54.0, 50.1, 51.1 | 35 |
| Share of the links that carried lists | 9, 8, 10% | 64, 66, 68% | |
| `caches.cpu=0.13`: of 15,000, without a list | 4,435; 10,145; 3,198 | 2,398; 2,713; 2,642 | 7.6 to 7.9 |
| `grown --shrink 3`, the ordinary hour, warm | 2.05, 2.11, 2.03 | 2.02, 2.05, 2.00 | 1.60, 1.76, 1.65 |
| Cold, which is the slowest of about 33 | 16.4, 17.7, 16.4 | 16.1, 18.8, 16.3 | 16.3, 16.4, 15.7 |
| Its failures, warm | 8.58, 4.93, 8.32 | 8.58, 4.99, 8.26 | 5.13, 1.98, 4.82 |
| Cold | 36.9, 31.7, 38.4 | 36.7, 32.3, 38.5 | 23.8, 18.1, 25.4 |
| Plain deltas of 2 kB a second, on new connections | 15,586; 14,974; 17,262 | 20,221; 18,994; 21,249 | nginx: 20,572 to 23,066 |
| On open ones | 49,020; 42,841; 43,596 | 43,863; 44,128; 41,404 | 50,590 to 59,601 |
| Of 16 kB, on new connections | 16,172; 13,913; 15,309 | 18,997; 19,503; 19,949 | 17,881 to 22,538 |
| On open ones | 35,572; 38,404; 42,184 | 34,577; 39,429; 38,560 | 34,450 to 55,262 |
| Snapshots, on new connections | 4,824; 6,257; 6,712 | 6,221; 6,592; 6,377 | 12,460 to 13,583 |
| On open ones | 7,033; 6,206; 6,216 | 6,582; 6,287; 6,371 | 8,910 to 11,067 |
| Sealed deltas a second, on one core | 15,742; 13,012; 13,797 | 14,110; 15,312; 14,811 | |
| On four | 62,804; 60,617; 60,342 | 48,720; 64,024; 69,161 | |
| An authority's processor time, at 8,000 relays beside `grown` | 3.73, 3.50, 3.09 | 3.50, 3.55, 4.38 | |

The last row was to find the thread that takes the extra time, and was too noisy for that. A new thread, `votes`, takes 0.04 to 0.06 s of the 0.2. The memory showed again, and I didn't trace it.

Maps, a client's processor time and memory, and a cache with its whole history weren't measured again.

## Separate machines

### The questions, written before machines were borrowed

1. [The only run of an overload on separate hosts](an-overload-on-separate-machines.md) left a tenth without a list, and its generators were late. With today's rules for queues, does goodput stay flat, and do all finish? Those generators were short of processor time at 1,825 clients a core. A fifth of the network at the same overload, with 620 clients a core, should be the least that answers.
2. Is packet loss the cause of the late list's tail at 50,000 relays? Half of the clients' hosts will lose 0.5% of their packets, and the others none, in one run.

### The rig

There were 221 virtual AMD EPYC hosts: nine authorities and ten hosts of relays with two cores, and 40 of caches and 162 of clients with four. Tunnels on their own cores joined them, with packets of 1,500 bytes, and processors may differ by a factor of two. The build was c3616d07, and both runs took 177 core-hours. The checker passed both, and neither was void: generators were at most 0.015 s late at p99. Each figure is from one run.

- **The overload** was `stand-in-overload` on seed 10501, with `run.caches=80`, `run.fallbacks=8`, `clients.count=400000` and `authorities.capacity=500`. Each host of two caches was held to 6.7 Mbit/s. Clients were 40, 140 or 250 ms away, and shared 36 Mbit/s to the authorities, a fifth of the last run's. Peers and relays were outside that limit, so the run says little about receipts beside a crowd. Deltas were short, so the loads were about 3 and 8 times the links, and not 3.3 and 10.
- **The late list** was `grown-tenth-late` on seed 10502, with `run.caches=72` and `clients.count=108000`, on 95 of those hosts. Clients were 40, 170 or 300 ms away.

The columns and the limits are [as before](where-the-time-goes.md#the-table). In clients' rows the shares are the caches'. What the waiting was for is inferred.

| Phase | Limit | Half | 90% | 99% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **Calm, at 0.8 times the links** | | | | | | | | | | |
| An upload's receipt | 0.2 | 0.93 | 1.02 | 1.47 | 2.07 | | | | Not sampled apart | |
| The list decided | 0.2 | 0.47 | 0.49 | | 0.49 | 26% | No limit | 5% | 74%, for peers | No tail |
| Served by the caches | 0.3 | 0.93 | 1.01 | | 1.08 | 23% | 3% | 1% | 77%, for the list | No tail |
| A warm client | 0.25 | 0.19 | 0.55 | **1.25** | 3.3 | 6% | 82% | 0% | 18%, for clients | 95% had no datagrams |
| **Overloads** | | | | | | | | | | |
| At 3 times | 23.8 | 20.8 | 40.7 | **47.3** | Never, for 41 | 10% | 75% | 0% | 25%, partly headers and control | Waiting for others: 80% had datagrams, and none a failed guard |
| At 8 times | 29.3 | 21.4 | 38.7 | **42.6** | 53.2 | 9% | 78% | 0% | 22%, the same | The same |
| The round beside the first crowd, decided | 0.2 | 0.94 | 0.99 | | 0.99 | 45% | No limit | 6% | 55%, for peers and cores | Six of nine machines were full |
| Served by the caches | 0.3 | 1.66 | 1.78 | | 2.77 | 22% | 80% | 1% | 20% | Not traced |
| **A late list at 50,000 relays, from when an authority first served it** | | | | | | | | | | |
| Until a cache serves | 0.05 | 0.4 | 0.7 | | 1.0 | 41% | 3% | 0% | 59%, for the list | No tail |
| Until a client uses it | 2.3 | 3.1 | 4.0 | **4.5** | 7.0 | 19% | 11% | 0% | 81%, for the list, counted from the top | Waiting for others, on all kinds of line |

| Thousands of clients served a second | 0 s | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| At 0.8 times | 7.5 | 8.0 | 8.0 | 7.9 | 8.0 | 8.0 | 8.0 | 8.0 | 8.1 | 8.0 | 0.4 | |
| At 3 times | 8.8 | 9.0 | 7.5 | 4.4 | 7.1 | 8.0 | 8.2 | 8.2 | 8.4 | 8.9 | 1.5 | 0.1 |
| At 8 times | 9.7 | 6.5 | 7.8 | 9.2 | 9.1 | 9.5 | 9.8 | 9.3 | 8.9 | 0.2 | | |

### What it says

**Goodput stays flat but for one dip, and the caches no longer fall idle beside a crowd.** Lists filled 63 and 68% of the links, where the calm load had 74%. One client in 10,000 had no list after a minute at three times, where one in ten had none before, and all finished at eight. The 41 were light clients from all over the window, and all 972 real ones finished. I didn't trace them, or the dip.

**The target of 1.25 floors is missed here, at 2.0,** though one machine has 1.2. A client made 24 requests here and 7 there, and 14 servers saw it. One machine has only six caches to ask, which is my guess at the cause. It wasn't tested.

**Loss is not the cause of the late list's tail,** which was the last run's guess. The halves with and without loss both had a median of 3.0 to 3.1 s and a p99 of 4.5 s. Loss shows only at 99.9%, with 5.4 s against 5.1.

**This late list had twice the delta,** 17 kB, so its floor was 2.3 s, where the last run's was 0.9. When the partition healed, the leader had only six votes at the end of its grace, and the last run's had nine. The medians of other voters moved 12,360 weights, where 1,809 had moved then. So the run had no separate tail, but doesn't explain the last one's.

## A healed round merges six votes

I first took those six votes for chance, since 0.6 has the same grace. That was wrong. Both releases then ran one period of `steady` with 300 relays and no clients, on two busy cores, with authorities 1, 3, 5, 7 and 9 cut off from `cut-2s` until `cut+10s`. The seeds were 10431 to 10435, and the checker judged and passed only the new runs.

| | 0.6 | 0.7, shortly before cc26b2e1 |
|---|---|---|
| Votes merged | 8, 8, 8, 8, 8 | **6, 6, 6, 6, 6** |
| Seconds from the cut until it was published | 11.5, 11.4, 11.5, 11.6, 12.7 | 11.0, 11.0, 11.0, 11.1, 11.9 |

In the first seed the new leader entered its view 0.16 s after the heal and proposed at 0.64 s, where the old one did so at 0.41 and 1.12 s. So its grace seems to begin sooner, and to end before the other votes are in. The commit wasn't found, and nothing was tried. The list comes half a second sooner, and its delta can be twice as long. Eight votes may also lengthen it, which wasn't measured.
