# A watch lasts a term, and is then replaced

## The problem

With hourly periods a late list took 88 s to reach 99% of the running clients, if a tenth lacked datagrams. The floor is 1.3 s.
A guard kept a [watch](guards-call-when-a-late-list-comes.md) for 60 s and was polled every 360 s, and a client without datagrams had no watch at all.

## The principle

Whatever waits on a path may be forgotten without a word: by a router after 30 s, or by a guard that restarts. So a client relies on a watch for one *term* of 19 to 25 s, and then makes another.
That takes the place of any tie between the lease, the long poll and the period. The polls are as they were, so mirrors, witnesses and forgers meet nothing new.

| Option | Verdict |
|---|---|
| A lease of 120 s and long polls of 160 s, as in [the trial](where-the-time-goes.md) | 3.7 to 5.1 s. It needs routers that remember for so long |
| Polls every 6 s | Not built. Mirrors and proxies would get fifteen times the requests, and gain nothing |
| The guard sends a beat, and the client answers it | Not built. It saves an agreement for each term, but does nothing at caches of 0.6, and some routers count only outgoing packets |
| A new port and question for each term | Kept. It works at caches of 0.6, and links no addresses |
| Without datagrams, `HEAD /v1/next/N`, as in the trial | Rejected. If N is the guard's newest, the guard can set a mark and read it back. If it is the client's, the path reads it. Each request would also take one of the 4,096 connections, and go ahead of all clients' replies |
| The same with no number | Not built. The list may come between the denial and the request, and the cache can't tell |
| The sealed question, posted to `/v1/watch` | Kept. Once it is open, the socket leaves HTTP and the table of connections. A cache of 0.6 says 404, and is then only polled |

## Results

Figures are seconds from publication until 99% have the list. These are **simulated**, before on seed 1, and now on seeds 8301 to 8303, with other changes of the same day.

| Scenario, and the share without datagrams | Before | Now | Floor |
|---|---|---|---|
| `late-list-hourly --shrink 100`, a tenth | 88 | 2.5, 2.2, 2.7 | 1.2 to 1.4 |
| The same, all | Not run | 3.1, 2.7, 3.1 | The same |
| `late-list`, a tenth; shrunk 20 and then 50 times | 4.3 | 2.3, 2.0, 2.4 | 1.1 to 1.4 |
| The same, all; shrunk 40 and then 50 times | 5.3 | 3.1, 2.8, 3.1 | The same |
| `late-list-grown`, a tenth; shrunk 3 and then 6 times | 6.1 | 2.6, 2.6, 2.7 | 1.5 to 1.7 |
| The same with hourly periods, shrunk 20 times | Not run | 2.7 | 1.6 |

The floor counts no connection. One costs two round trips, and the link about 900 bytes beside a delta of 2,450.

**On sockets,** with 32 idle cores and one run each, `late-list --shrink 8` with that tenth went from 4.6 s to 2.6. With no datagrams at all and `--shrink 16` it took 3.4 s, and a cache at most 50 MB.
On four cores that a load of 170 shared, the first went only from 5.5 s to 4.6, and the second took 16 s and was void.

With `lanternway up`, periods of three minutes and five of each kind of client, those behind a SOCKS proxy all had the list within 0.1 s of the first. Old ones took up to 7 s, and new ones at old caches up to 5.

### Each change by itself

| Added, on seed 1 | A minute, a tenth | A minute, all | Hourly, a tenth |
|---|---|---|---|
| Nothing | 4.3 | 5.3 | 88 |
| Terms and held requests | 2.1 | 4.4 | 2.3 |
| A guard that holds a request is polled on a stream at once, and such calls count their connections | | 3.7 | |
| Calls slow down beside a line of over 150 ms | 2.1 | 3.0 | |

Without datagrams each poll had gone to all four guards, since the first seemed late, and those polls took half of the links.

For caches at a quarter of a core (`late-list-grown --shrink 10`, seed 2), pacing calls by the measured speed of the processor gave 5.3 s, and pacing them by the line 4.1 to 4.3. Limits of 50, 150 and 200 ms differed by under 0.2 s.
[Such a pause had once been removed](guards-call-when-a-late-list-comes.md#results), because it gains nothing while links are the limit and all have datagrams.

## The tail

- The lab rounded each time up by as much as 1.6%, which is 16 s after an outage of 19 minutes. My first hourly figure was so 5.9 s, and was truly 2.3. It now rounds by 64 ms at most.
- A call ended all other watches for good. If its download met refusals, the client waited for its next poll. They are now made again at once.
- A call was dropped if that guard's denial was still on its way. It now starts the next download.
- A call went once. It now goes three times, unless the client comes or leaves.
- One watcher whose delta wasn't built held up all calls behind it.

The last four were found by reading, and each of them costs a poll. I didn't reproduce the tail of the separate machines, so I can't say which it was.

## What it costs

While a list is late, guards and the path see when a client leaves, to within a term, or at once if it holds requests. A held request's close can link two addresses, as a farewell can.
A guard that drops a client's datagrams is then asked on streams until that list comes.

With hourly periods a waiting client makes a watch every 6 s, where it made a poll every 90. The caches sent 89 MB in place of 22 over the outage, which is about 1% of their links.

`default`, `most-caches-hostile`, `throttled-phones` and `grown` were simulated on two fresh seeds, with and without the first three changes. Warm waits moved by 5% at most. Cold ones moved both ways, at worst from 80 s to 84 on throttled phones.

## What is left

**Caches that polls keep busy.** `late-list-on-slow-caches` went from 5.1 s to 4.7, and its test wants 2. Its popular guards and its four fallbacks have lines of 3 s before the list comes, and a third of the guards are down.
If the 27 live caches shared the work evenly, it would take them about 1.2 s and a call's round trips, but a client can use only its own guards. Polling a tenth as often left as many clients over 3 s, and made the p99 18 s, since half are called by nobody in time.

**Guards and witnesses that all lag.** A client that wakes after the top now has [the turns](witnesses-take-turns.md) that it has missed since the top, as ever fewer wake with it. In the grown network it so asks all eight at once from 175 s on.
One that wakes at the top still waits 25 s for each. Counting from the deadline would cure that with hourly periods, and would let the herd at the top swamp the fallbacks.
