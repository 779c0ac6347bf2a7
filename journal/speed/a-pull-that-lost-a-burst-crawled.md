# A pull that lost a burst crawled

When caches state twice their link (`overstated`), cold clients took 8 to 9 s, against 1.4 to 1.9 when they state it truly.
I printed the actions, events and rates of the slowest ones.

Every figure is a **simulated** p99 in seconds, from one run with `--shrink 4`. Unless marked it has seed 1 and `clients.simple_paths=true`.
A run has about 1,000 cold clients, so differences under half a second are noise. Nothing was run on real sockets.
[The trials' patch](pulls/trials.patch) applies to 8cb8c85b, and has the trace and every option. A letter below names its switch, such as `T_M=0.5`.

## What was kept

| Fault | Change | `overstated`, cold |
|---|---|---|
| | None | 8.1 |
| A gap in three first flights of eight was taken for a policer. All eight caches, even those that had lost nothing, were then asked for 7 kB/s | Gaps count only if most flights have one (M=0.5) | 5.6 |
| After a cut in the rate, the server paid off its last burst at the new one. Twelve pieces at 2.5 kB/s are six seconds of silence | The pause is bounded (S) | 7.4 |
| A rate of 20 kB/s grew by a quarter at a time, on a line measured at 2 MB/s | It doubles while that stays under the measured speed and the threshold, as in TCP's slow start (G) | 8.3 |
| | M and S | 5.4 |
| | All three | 4.9 |
| | All three, with S as it landed | 5.2 |

S at first forgave all of the last burst but one at the new rate. That failed the lab's test with an `expanding` cache: 1.46 s against a limit of 1.4.
Of six seeds it was worse on three and better on three. But it sent faster than asked after every small cut, which the fault didn't call for.
The pause is now only limited to a second, and that load took 1.30 as before (on 217d3149).

| Seed 2: warm, cold | Before (c0e97a29) | With the first S | As landed, on 217d3149 |
|---|---|---|---|
| `overstated` | 1.34, 9.0 | **1.54**, 7.0 | **1.54**, 7.1 |
| The same on the default paths | 2.40, 8.5 | 2.46, 7.9 | 2.43, 7.3 |
| `policed`, where `policed-curl` takes 15.5 | 18.7 | 18.9 | 18.7 |
| The same on the default paths | 19.7 | 18.2 | 18.2 |
| `default` | 0.50, 1.90 | 0.50, 1.98 | 0.50, 1.90 |
| The same on the default paths | 0.89, 2.59 | 0.87, 2.75 | 0.89, 2.66 |
| `bad-busiest` | 0.65, 3.33 | 0.66, 3.10 | 0.65, 3.14 |
| `lossy` | 0.83, 3.26 | 0.82, 3.07 | 0.82, 3.14 |
| `slow-cold` | 5.89 | 5.89 | 5.89 |
| `streams` | 0.77, 3.46 | 0.77, 3.46 | 0.77, 3.46 |

Both later columns include [the changes for restarts](a-holder-that-restarts.md), and the last also has a newer server.
**Warm clients pay 0.1 to 0.2 s in `overstated`.** Cold ones that no longer crawl make the links drop more: 325 MB against 263.

## What was not kept

| Option | Result | Why not |
|---|---|---|
| Forget the threshold after 14 kB without a loss (C=14.4) | 4.9 became 4.5 | On a shared line it would take far more than two or three TCP connections do (reasoned). Unless limited to rates far below the measured one, it flooded the slow lines of the tests |
| A first flight's loss never cuts the rate (F) | Nothing. With C, 4.5 became 4.8 | In its first form it wasted 18% on a slow line |
| Ignore all gaps (M=1), start at 2.5 windows (U), don't bound a light loss's cut by what arrives (A), gather pulls later or never (H), ask again for six blocks at most (Z) | Each within the noise, beside M | |

My first guess was the cut itself, which is deep. It was the measurement of the line, which one late gap could void for every link.

## What is left

The targets of 3 s cold and 0.7 s warm are missed. With seed 2 the links carry 862 MB, which takes them 6.9 s, where `default` needs 704 MB and 5.6 s.
So even in order of arrival the last of a 5 s wave wait 1.9 s and three round trips. The rest is back-off on links that drop over a quarter of what they are given.
A client that backs off less only takes that from the warm ones. The cure is a cache that sends no more than its link carries, and
[its gauge was deleted](../design/sharing-the-public-port.md) because strangers could move it.

`policed` takes 1.15 to 1.21 times one plain request, against a target of 1.2. Its bytes alone take 15 s. The first seconds are still lost to a burst that looks like a fast line.
