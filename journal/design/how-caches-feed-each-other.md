# How caches feed each other

The search is no longer the first remedy for silent sources: see [glances](../speed/a-few-caches-drew-only-silent-sources.md).

## The problem

A document should reach 99% of 400 caches within a second. With 4,000, an authority's uplink must not grow tenfold, and
caches that hold requests open without answering must not starve honest ones. Anyone can run a cache.

## Options

Only the last was built. The others fell to arithmetic.

- **Every cache polls an authority.** One hop, but the copies grow with the caches, and a silent authority strands a ninth.
- **A tree, by rank of identity.** The fewest copies, but identities are free to choose, so an attacker picks the root.
- **Announce, then fetch.** No duplicates, at a round trip and a half more on every hop. A delta is 3 KB and fits the first
  window, so a duplicate is cheaper than an announcement.
- **Random long polls, drawn again for each document** (f5e1fa3): four caches, and authorities with a chance that keeps
  each at about 96 followers. A search of sources one at a time starts at the deadline.

## Results

The worst of twenty seeds in `crates/cache/tests/api/fan_out.rs` (da554ef), which calls the real choosing code, with round trips of
40 to 280 ms and an assumed 30 ms of work a hop. Bad caches and silent authorities never answer. The deadline is at 14 s.

| Caches | Bad | Silent authorities | p99 | Last | Copies from the busiest authority |
|---|---|---|---|---|---|
| 400 | 0 | 0 | 0.17 s | 0.17 s | 110 |
| 400 | 5% | 3 | 0.22 s | 0.30 s | 105 |
| 4,000 | 0 | 0 | 0.30 s | 0.42 s | 121 |
| 4,000 | 20% | 3 | 0.42 s | 15.1 s | 96 |
| 4,000 | 50% | 3 | 15.3 s | 17.3 s | 69 |
| 4,000 | 99% | 3 | 18.6 s | 18.6 s | 11 |

Even the last is before the period starts, at 24 s. An earlier search would shorten it, but would also run whenever a
round needs a second view.

## History for an empty cache

A cache with only the newest document would send every warm client a snapshot. Fetching 168 snapshots is 110 MB. Deltas
between any two periods would let a request order unbounded work. `/v1/before/N` is one small delta for each document,
newest first, and the child names its parent's digest, so no source can steer the walk.

## Known weakness

A source may strip a document from nine signatures to six, and a cache keeps the first copy that verifies. Replacing it
would change bytes already served, and break ranges in flight. Clients still get the same list.
