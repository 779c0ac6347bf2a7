# Small changes for failures and late lists

Figures are **simulated** p99 seconds on true paths. [The patch](crowds/liars.patch) has each option as a switch. None was kept.

## A third of the caches fail

On separate machines `third-fails-behind` takes warm clients about 6 s, and the target is 2. These are on seed 1, at a sixteenth of the size.

| Change | Warm | Cold | Sent to the caches, MB |
|---|---|---|---|
| None | 5.8 | 13.2 | 84 |
| After any setback, knock in place of a question that is padded for over 9 kB | 5.8 | 14.3 | 61 |
| Knock once any line of 40 ms is known | 6.0 | 13.1 | 76 |
| Ask no witness while the turn is under 1.5 s away | 5.8 | 13.6 | 85 |
| Snapshots keep 0.5% of a link in a rush, and not 3% | 5.8 | 14.2 | 85 |

The caches send 258 MB, which takes the 27 live links 6.1 s, and the clients come within 5. Each can use only its own guards, so popular ones have lines however the rest is arranged.
The first change cuts what comes in by a quarter. That may help where packets are the limit, but only separate machines could show it, and it costs a sleeper with a silent guard a round trip.

## A late list

In `late-list`, at a thirty-second of the size, 99% have the list 2.5 s after it appears. Calling at the link's own pace gave 3.0 s, and at three times that 2.5. Not looking around in an outage gave 2.5.
In 33 traced downloads the longest took 1.3 s, so the rest is the wait to be called by a popular guard. Requests stayed at 17.6, of which [15 are needed](silence-in-an-outage.md#the-misses-and-their-rooflines).

## Loads that seemed slower

Single seeds had shown five loads' cold waits over a tenth slower than earlier in this release. Here they are on seeds 1 to 3, beside the download of 0.4 in the same lab. The simulated `liars` has the herd of `default`.

| Cold | 0.4 | Now | Mean |
|---|---|---|---|
| `default`, an eighth | 3.6, 3.2, 3.8 | 3.5, 3.9, 3.4 | +2% |
| `full-history`, an eighth | 4.9, 4.4, 3.8 | 4.0, 4.4, 4.4 | -1% |
| `range-calm` | 1.39, 1.14, 0.97 | 1.38, 1.15, 1.17 | +6% |
| `deltas-80k`, a sixteenth | 18.9, 18.2, 25.9 | 21.0, 22.3, 24.3 | +7% |
| `policed` | 19.7, 19.7, 19.2 | 20.2, 19.7, 20.7 | +3% |

The first three differ more from seed to seed than from release to release.

In `deltas-80k` the cause is the smaller share that snapshots keep in a rush, and the cold median is a quarter slower. With the usual share, cold clients take 16.4 and 17.7 s. But the median of the warm ones, who are fifty times as many, goes from 10.4 s to 11.6.

In `policed` it is the trial of a stream. Without that, the first two seeds take 19.5 and 18.7 s.
