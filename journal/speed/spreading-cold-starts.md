# Spreading cold starts over the caches

## The problem

In the herd, 2% of the clients are cold and take about 70% of the bytes. They know only 40 fallbacks, and the 400 links
are full for almost 9 s after a 5 s burst. So the cold p99 is decided by how evenly, and in what order, snapshots are queued.

## How it was measured

A throwaway model, not in the repository, ran the real `download` code and a copy of the cache's uplink scheduler in
tokio's virtual time: 80 caches at 100 Mbit/s, 8 fallbacks, 400,000 clients in 5 s, round trips of 30 to 250 ms, slow start
from ten segments, first choices log-normal with the busiest at 8 times the mean. The snapshot was 680 kB and a one-period
delta 4.5 kB, which makes 95 MB a cache. It has no packet loss and no CPU cost, and each row is one seed, so it ranks designs
and is no measurement of the product. Only the rows that were chosen have commits. The links stay full until 8.9 s, which puts the floor of the cold p99 near 4.4 s.

## Options

With the cache's first rule, which refused a large reply when it expected a wait over 5 s (client at 91fe8ec):

| Client | Cold p99 | Requests a cold client |
|---|---|---|
| 96 KiB ranges; hedge on silence, with no promised wait | 8.1 s | 35 |
| The cache sends its head at once, with the wait that it expects | 7.8 s | 15 |
| Also ask a second cache when the wait is long, and leave the longer queue | 6.8 s | 20 |
| The whole snapshot from one cache, with the same second opinion | 6.9 s | 4.4 |

I had assumed that shedding evens out the load. It did the opposite: while warm clients take the link, every cache's
estimate passes 5 s, and the refusals destroy first come, first served. With 96 KiB ranges and a second opinion:

| Cache | Cold p99 |
|---|---|
| Never refuses a large reply; estimates at the rate that small replies leave | 6.1 s |
| Estimates at half the link or more | 5.7 s |
| Estimates at the spare rate for 1.5 s, and at the full link afterwards | 5.3 s |
| The same with 2 s, and a quarter of the link kept for large replies instead of an eighth | 5.3 s, and warm p99 from 1.00 to 1.12 s |

Then the size of a range, under the third of those rules. The last three columns come from the same model with 5% corrupt
caches, or at a tenth of the load.

| Ranges | Cold p99 | Requests | With corrupt caches | Idle p50 | Idle p99 |
|---|---|---|---|---|---|
| 96 KiB, seven of them | 5.34 s | 15.5 | 9.8 s | 0.92 s | 1.53 s |
| 192 KiB, four of them | 5.40 s | 9.5 | 9.2 s | 1.06 s | 1.78 s |
| Whole, with fallbacks redirecting at 0.5 s | 5.74 s | 3.4 | 7.7 s, under the second rule | 1.30 s | 2.27 s |

## The choice

Ranges of 192 KiB (4d6dff2). They gain less over a whole download than I expected: the second opinion does much of the
evening out by itself. But they need no cache to know that it is a fallback, they cut two round trips of slow start, and a
cache that dies costs one range.

Bytes matter more than any of this. With a 620 kB snapshot and a 3.2 kB delta the same client's cold p99 is 4.35 s.

## What it costs

One false range spoils the whole, and the client can't tell which it was. It then fetches the update whole from one cache,
and names the liar afterwards by comparing. With 5% corrupt caches that adds a quarter to the cold bytes. Digests of the
ranges in the first reply would confine the loss to one range; that is not built.

Ranges sit on a fixed grid, and the client compares entity tags itself instead of sending `If-Range`. Otherwise one cache
could hand out a tag or an odd length, and another recognise the client by it.

## Without an outline, nothing spreads

Once hints had moved from a header into the outline, the nginx comparison's cold p99 read 36 s, where 0.1 had 9.5 s. Its 40,000
hedges suggested that the client hedges too much on unpaced links. That guess was wrong: the lab's nginx served no outline and
still put its hints in the header, so every cold client asked the four fallbacks for the whole snapshot, and the hedges followed
from their full links. The lab now writes the outline, and the client is unchanged.

| `nginx.toml --shrink 20`, one run each on a busy machine | Warm p99 | Cold p99 | Requests a cold client |
|---|---|---|---|
| No outline (67afc20) | 1.17 s | 14.5 s | 13.4 |
| An outline | 1.90 s | 7.2 s | 6.1 |

Warm clients lose, presumably because snapshots now share every link with them and nginx doesn't send small replies first. The
first row still stands for a network whose fallbacks are all file mirrors with no outline. A proxy in front of a cache passes it on.

The comparison with Tor's sizes failed promises 1 and 4 at the same time, for another fault of the lab's: its clients fetch
filler, and the checker requires a document for each client in a `wave`. An exception in the checker would have weakened that rule
for every history, so the lab records these clients as a `filler-wave`.
