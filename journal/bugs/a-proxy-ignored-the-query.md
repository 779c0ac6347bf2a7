# A proxy that ignored the query served one snapshot for a year

Found by a model that put release 0.4 behind nginx with `proxy_cache_key $uri`, as many CDNs are set up.

## How it showed

In period 10, `/v1/update/0` gave the list of period 3, and new clients got no usable list. The cache's own health was good.

## Cause

[The fix for downloads that began again](nginx-restarts-a-download-at-the-top.md) made `/v1/update/0?period=N` last a year, while `/v1/update/0` changes each period. That entry ruled out `Vary` because a proxy might ignore it, and missed that the same holds for a query.

## Options

| Option | Result |
|---|---|
| Tell operators to keep the query in the key | A warning is no fix |
| Keep the URL, and let nothing but the snapshot in use be stored | Safe, but nginx cuts ranges only from what it may store, so a download would begin again at the top. Reasoned from the earlier entry |
| A path of its own, `/v1/snapshot/N` | Chosen |

The new path gives that period's snapshot or nothing. The old URL stays for clients of 0.4, and may be stored only when its reply is the bare path's.

A cache of 0.4 answers the new path with 404, and the client then asks by the old URL. That is done in the driver, so that the state machine has no rule for it.

## Test

`no_query_changes_a_reply_that_a_proxy_may_keep` tries every download's path with each query. `a_server_without_the_snapshots_own_path_still_serves_its_ranges` covers older caches.

## Cost

On a stream, each range from a cache of 0.4 takes two more round trips. Datagrams are not affected. A client of 0.4 that crosses the top of a period behind nginx gets the whole snapshot in place of a range.
