# A month away takes two steps

## The problem

A cache kept 168 lists, so a client that had been away for over a week started cold. In Tor's survey 46% start it weekly or rarely, and a list that is shipped in an app is older still.
At 50,000 relays on 1.6 Mbit/s that took 17 s. Most of those bytes are keys that the client has.

| Tor's lists of January 2026, by `lanternway-lab codec` | kB | Of the snapshot's 523 |
|---|---|---|
| 1 day | 20 | 4% |
| 7 days, two pairs | 103, 122 | 20%, 23% |
| 14 days | 200 | 38% |
| 14 days, as 1 and then 13 | 212 | 41% |

## Options

Only the last was built. The others' figures are calculated from its sizes, at 50,000 relays.

| Option | Servers learn | The path learns | A cache's cost, while strangers ask for every base |
|---|---|---|---|
| A delta from every list, built ahead | The period, as now | A bucket | 600 more of 1.4 MB each: 840 MB for one target, and two are held |
| The same, built on request and kept while there is room | The period | The period too: a delta that is at hand comes sooner, so whoever asks for each base in turn finds the one that a client just used | Ten questions a second take its core, and then everyone gets snapshots. It is the simplest, and would serve earlier clients too |
| A daily base that every client keeps | The day | A bucket | 25 more deltas. But a client that wakes now and then never passes through that base. It would have to fetch one on each day of use, for up to 150 kB against a budget of 300, and keep a second list. A shipped list would have to be such a base |
| Two downloads: to the next daily list, and then on | The period | The day, from either length, unless both are padded to the month's longest | As the next |
| **Two deltas in one body** | The period, as now | A bucket | 600 short first steps that never change, and 25 second ones a period |

The question is sealed, and already named the exact period however old that was. So the daily base would have been a gain in privacy, but one that each user pays for daily. It can still be built on these second steps.

The path used to see "over 166 periods, or new". It now sees one of 167 to 192, 193 to 384 and 385 to 768, as it does for shorter lags. Any shorter reply tells it something, and one bucket for all would cost 1.9 MB.

## Mirrors have no such files

A mirror sees each URL, and is told only a bucket. One file for a bucket must serve every list in it, which takes 192 hourly deltas of 11 kB before the long one: more than the snapshot.
A file for each day would save half, and would tell the mirror the day of the client's last visit. So mirrors go on sending the snapshot from a lag of 97.

## Wrong guesses

- A client whose list was itself a milestone first got one delta. The test of lengths showed that its reply had 578 bytes fewer, which told the path its period to within a day's multiple. Each base now takes two steps.
- For the same reason the first step's signatures are padded: lists have from six to nine.
- I meant to leave the list in between unsigned. But a map is [verified before it is expanded](a-map-is-verified-before-it-is-expanded.md), so both steps have their signatures.
- First steps were at first built on request after a start. Asked for in another order than the builder's, each needs a walk through the month and a milestone from the disk. A restart then wasn't done after five minutes.
  Those clients now get snapshots until their bucket has been built.

## What it costs

`bench/archive.py --relays 50000 --maps` gave a cache one core, in a build without link-time optimisation. It is one run. After each step a stranger asked for every base in both forms, and no answer took over 30 ms.

| | Seconds of CPU | Of those, for two steps and that stranger | Peak, MiB |
|---|---|---|---|
| A new cache serves, and has its month | 4.5, 278 | | 446 |
| An ordinary hour | 22 | 9 | 562 |
| A restart | 101 | 81 | 428 |
| An hour in which a quarter change keys, and then one in which a fifth leave | 25, 29 | 9, 10 | 713 |

The folder had 339 MB. The history costs the caches that send it 82 s.

| Bucket, with that benchmark's churn | List, kB | Map, kB |
|---|---|---|
| 167 to 192 | 1,005 | 173 |
| 193 to 384 | 1,445 | 207 |
| 385 to 768 | 1,889 | 239 |

The lab's scenarios make about 1,200 kB of the middle one, of which 2% is padding. On 1.6 Mbit/s that has a floor of 6.9 s, and 1,445 kB would need about 8.
`lanternway-lab simulate scenarios/herd/two-weeks-away.toml --seed 7101` gave 7.9 s at the median and 8.4 s at p99, against a target of 8. An eighth of the bytes were repeats, which is the miss.
With snapshots, an earlier form of that scenario gave 17.2 and 21.0 s. Each is one seed, and none was run on sockets.

Authorities and mirrors still keep 168 lists, so a new cache gets the older ones from other caches. If every cache lost its disk, the month would grow back in a month.
