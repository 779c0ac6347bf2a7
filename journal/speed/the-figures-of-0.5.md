# The figures of 0.5

These are the runs behind [the performance page](../../docs/performance.md), which has the commands. The machine had 32 AMD EPYC cores and ran nothing else. Old and new builds ran in turn, on seeds that hadn't been used, and no run was repeated.
The checker passed every run, no period was void, and every client finished. Three figures in a cell are the three seeds, in order.

## The herd

Waits are p99 seconds, on seeds 826401 to 826403. Commit 9fee9f6e has the cache and downloads of 0.4. Its lab doesn't yet give the generators priority, and its deltas are about 165 bytes shorter. The host was busy during both builds' first seed.

| Load | | 9fee9f6e | d5fe1a75 |
|---|---|---|---|
| `default --shrink 2` | Warm | 0.508, 0.508, 0.504 | 0.508, 0.508, 0.504 |
| | Cold | 1.41, 1.26, 1.26 | 1.47, 1.38, 1.34 |
| `third-fails --shrink 2` | Warm | 2.30, 2.50, 2.24 | 2.27, 2.30, 2.24 |
| | Cold | 6.85, 6.91, 6.46 | 7.42, 7.55, 6.85 |
| | A cold client's requests | 19, 21, 21 | 13, 13, 13 |
| `overstated --shrink 2` | Warm | 1.12, 1.00, 0.98 | 0.70, 0.77, 0.67 |
| | Cold | 5.95, 5.31, 5.25 | 3.10, 2.56, 2.82 |
| `policed` | Cold | 21.0, 22.3, 22.3 | 18.2, 19.2, 20.0 |
| `policed-curl` | Cold | 15.7, 15.6, 15.7 | 16.0, 15.6, 15.7 |
| `late-list --shrink 2` | From publication | Not run | 2.34, 2.10, 2.35 |
| `nginx --shrink 2` | Warm | | 2.11, 1.95, 1.98 |
| | Cold | | 6.72, 6.34, 6.27 |
| `tor-sizes --shrink 2` | Warm | | 33.8, 33.3, 33.3 |
| | Cold | | 41.0, 38.4, 37.9 |

So on fast cores a calm herd gained nothing, and **cold clients wait 4 to 10% longer** in the first two loads. That wasn't traced. The generator kept time with the late list's 100,000 clients. The new build's two policed loads ran beside that load's first period, which has no clients.

The next loads ran only at b6e817d8, since the old build collapses slowly on most. [An earlier entry](the-line-on-real-sockets.md) has it on other seeds. The fifth and sixth ran side by side, on 16 cores each.

| Load | Warm | A warm client's requests | Cold |
|---|---|---|---|
| `small-caches`, half a core | 0.512, 0.512, 0.512 | 1.3 | 1.49, 1.33, 1.31 |
| A quarter of a core, `--shrink 2` | 0.552, 0.552, 0.568 | 1.5 | 2.30, 1.81, 1.87 |
| `third-fails-behind --shrink 4` | 3.14, 3.20, 3.55 | 2.7 to 2.8 | 9.09, 9.60, 9.86, which are 1.8 to 1.9 floors |
| `all-caches-restart --shrink 8` | 3.30, 3.14, 3.23 | 5.7 to 5.9 | 7.30, 7.30, 7.36 |
| `ten-times-the-clients` | 9.60, 9.09, 8.70, which are at most 1.04 floors | 3.96, 3.85, 3.76 | |
| `lasting-overload` | 9.60, 9.22, 8.58 | 3.7 to 3.9 | |
| `default --shrink 2`, on true paths | 0.728, 0.720, 0.712 | 1.3 to 1.4 | 2.11, 1.73, 1.89 |

One more run was meant to judge [the rest between connections](connections-starved-the-line.md): `lasting-overload` with a quarter of a core, links of 12,500 kB/s and 150,000 clients. It gave 0.26 s with the rest and without it. That load doesn't overload these cores, so it shows only that the rule costs nothing there.

## A burst of uploads

At f2d0af41, `upload-burst` gave 5,200 to 6,500 receipts a second, where [release 0.3 had shown](figures-of-earlier-releases.md#making-the-list) over 9,000. So it ran in turn with 0.4, cut to five periods of 10 s.

| | 0.4 | b6e817d8 |
|---|---|---|
| Receipts a second over nine origins, first burst | 6,936, 6,876, 6,889 | 6,428, 6,672, 5,169 |
| The second | 6,996, 6,541, 6,367 | 6,396, 6,544, 6,081 |
| At one origin | 3,712, 3,621, 3,567 | 3,516, 4,091, 3,458 |
| Uploads in a burst that failed at the first try | 9 to 49 | 7 to 40 |
| An authority's peak memory, MiB | 157, 176, 178 | **227, 223, 221** |

The median rate is 7% below that of 0.4. The rest of the fall came with 0.4, or is due to this machine or the shorter periods. I didn't separate those, or trace the added memory.

## What wasn't measured

- The steady round has no figure of 0.4 beside it. I had shortened the run with `--set`, which that release's lab refuses.
- Tor's authorities ran on the same kind of machine, but not in turn with ours.
- The loads with floods, lying caches or blocked datagrams weren't timed again on sockets, nor were the parties in `scenarios/admission/`.

`tor-sizes` gives a delta that depends on the consensuses before it. The page's three hours are of 24 August 2025, from 12:00: 3,108, 2,460 and 2,288 B. With earlier consensuses first, they are 2,388, 1,824 and 2,224 B. Its week is 17 to 24 January 2026.
