# A mirror serves one file to each bucket of lags

## The problem

A client could use only the network's own servers, by their own protocol, and those are what a censor blocks. `--from https://…` was refused. What stays reachable is static files on a CDN.
Such a mirror sees each URL, and a URL that named the period held would mark a returning client. Sealing hides that from the path by padding, and a file server can't pad.

## The files

Sizes are for 8,000 relays with simulated churn. Only the last design was built, and the others' figures are reckoned from a cache's deltas.

| Option | Why not |
|---|---|
| A cache's paths as files, one delta for each base | Names the period held |
| One file for each period's delta, fetched from the bucket's start | The fewest files, but 12 requests for a lag of 7 |
| For each bucket, a direct delta from every base in it | One pass over the list, but about 240 kB for lags of 13 to 24 |
| Deltas only from the day's snapshot | Hides the lag wholly, but the usual refresh grows from 2 kB to 14 kB on average, and a client must keep a second list |
| An index first, which names the files | A round trip more each time, and a proxy's old copy of it hides new lists |
| **For each bucket, the deltas in a row, named by the period wanted** | 53 kB for lags of 13 to 24, and one pass over the list for each period missed |

`bench/mirror.py` measured these on loopback, through nginx with TLS, on four quiet cores without LTO. Each is the median of seven alternating runs of `fetch`, and the worst were mostly within a third more. A new client's snapshot was at its oldest.

| Relays, lag | Cache, kB | ms | Mirror, kB | ms |
|---|---|---|---|---|
| 8,000, new | 474 | 75 | 500 | 69 |
| 1 | 2.1 | 47 | 2.1 | 52 |
| 12 | 15 | 49 | 27 | 153 |
| 96 | 74 | 57 | 220 | 927 |
| 50,000, new | 2,934 | 449 | 3,095 | 321 |
| 1 | 11 | 190 | 11 | 190 |
| 12 | 98 | 238 | 129 | 779 |
| 96 | 455 | 281 | 973 | 5,744 |
| Map of 8,000, new | 66 | 45 | 74 | 65 |
| 48 | 12 | 53 | 70 | 456 |
| Map of 50,000, new | 377 | 185 | 422 | 232 |
| 1 | 5.1 | 143 | 5.1 | 146 |

The cache had no key, so its deltas were not padded. The map at a lag of 48 showed that "deltas if they are shorter" was the wrong rule, and they must now save half.
At a lag of 96 the deltas beat the snapshot only below about 3 Mbit/s. They stay, since censored links are often that slow.

## What a mirror could have learnt

These were found by reasoning, and each has a test in `mirrors/privacy.rs`.

- **A bucket counted from the mirror's newest list.** The mirror could claim any, and so search for the period held. It is counted from the client's clock.
- **Asking for a stale list only if it is newer than the one held.** The same search. The client asks if it is newer than the bucket's oldest.
- **Spoiling one delta after another.** A client can't check those before its base. So after a misfit it takes the snapshot, and no longer names that base there. That leaves one bit for each process.
- **The same with a stale list,** which the mirror could repeat. A misfit then has no visible effect, and a stale list from mirrors never moves a base.
- **Resuming at a byte of the mirror's choice.** Only whole eighths are kept, and only for the same mirror.

Time [told more](../bugs/a-close-told-the-lag.md) than the requests did.

## Proxies

Stock Varnish keeps a 404, and a file without `Cache-Control`, for two minutes. One client that asks early would hide the list from all. After a 404 the client adds a query.
Its own clock in that would mark it, and a random number would send every poll to the origin. So it is the mirror's time, which costs the origin one request a second for each proxy.

## Whom to ask

Making mirrors one more kind of source in the download's machine was not tried: its outlines, hints and lines mean nothing to them. The client instead runs the servers' download as one party among mirrors.
The network file's mirrors wait 14 s for a client with a list, because four silent guards hold up the witnesses for 10 s, and such a client still gets through.

## The network file

Release 0.4 refuses unknown keys, so no new key would have been passed over. Only `sealing_keys` takes unknown names, and a mirror could have hidden there beside a dummy key. That would be a trap for every later reader.
Mirrors are `fallbacks` instead, where people would write them anyway. The id doesn't cover those, so programs of 0.4 keep their file and stay in the same network.

## The writer

It follows documents with a cache's follower and archive, and derives the folder from them, so it needs no recovery of its own. The price is that a new process encodes 96 deltas again:
`--once` took 2.6 s at 8,000 relays and 20 s at 50,000, or 32 s with maps.

## Not tested

No real CDN or bucket was used, and the roots on Android and iOS were not run.
