# Empty caches feed each other

## The problem

An empty cache knows only the authorities and the fallbacks, and took its snapshot from an authority. For 400 real caches, authorities sent 50.5 MB, or 1.0 snapshots a cache.
At 2,000 caches and 4.4 MB that is about 80 s of all nine links. The floor is 2.2 s for the slowest cache's link, and about 4 s of work on the thirteen lists that it needs in order to open.

## Options

Only the last was built. The others fell to arithmetic.

- **Refer to caches that have finished.** Three generations of about 4 s each come before the history.
- **Checked blocks from many neighbours.** An outline has only an authority's word, and two may lie, so the signatures decide in the end anyway. It needs a picker and a table of who has what.
- **Pass on the snapshot alone.** Twelve requests for the history then take three round trips each, and go to the authorities, since no cache has it.
- **A feed: the snapshot and twelve deltas in one body, passed on unchecked.** A server takes a few caches and refers the rest to them. It is a header on the old request, so an old server just sends its snapshot, at no further round trip.

## Results

In virtual time, the real follower, archive and server ran 2,000 caches of 16 to 400 Mbit/s, with 13 lists: `cargo run --example empty_caches -- 2000 13 0 SEED`.
Real lists of that size would need 80 GB. So the list had 3,200 entries, and each byte stood for 20. Links have round trips and slow start, and lose nothing. Each list costs an assumed 0.3 s, and authorities wait 2 s before their first reply.
Nothing was tuned, and the seed doesn't fix the caches' own draws.

| Caches | p50 | p99 | Last | Snapshots a cache from authorities |
|---|---|---|---|---|
| All honest, seeds 1, 4 and 5 | 11.0, 10.9, 11.0 s | 13.6, 13.2, 13.6 s | 14.8, 13.9, 15.1 s | 0.034 |
| 30% lie, trickle or are silent, and three authorities are silent | 16.9 s | 40.5 s | 67.6 s | 0.028 |

With the whole history the authorities send more, since the 63 caches that they feed may also take that from them.

Real processes ran on three cores, which were full, on a busy machine. So their waits are the machine's.

| Emptied caches | Build | p99 | Authorities sent | Fallbacks sent |
|---|---|---|---|---|
| 400, with a snapshot of 123 kB | 0.5.1 | 11.8 s | 50.5 MB | 45.4 MB |
| | Feeds, two runs | 10.5, 10.0 s | 11.4, 10.7 MB | 14.0, 8.7 MB |
| 1,000, with 102 kB | 0.5.1, on four cores | 31.6 s | 121.5 MB | 97.7 MB |
| | Feeds, two runs before the last changes | 29.2, 42.4 s | 56.0, 60.6 MB | 60.0, 99.8 MB |

The runs of 1,000 are unexplained in part. They lasted into later rounds, and in the second a list was 20 s late. One authority had counted only 26 snapshots in that whole run, so most of its bytes were something else.
A calm fan-out to 400 took 3.0 s at p99 before, and 3.1 and 2.5 s after. Mixed crowds of 200 all opened, with either release's authorities.

## What showed on the way

- **A cache's agent would have undone it.** After 2 s without a list, it fetches the whole text from an authority to judge its receipt. It now starts once there is a list. This was read, and is not shown to explain the runs of 1,000.
- **One cache alone was slower at first.** At 50,000 relays it took 3.1, 3.8 and 4.5 s, against 3.0, 2.0 and 2.8 s, since the authority built the deltas before it sent a byte. It now builds each as it publishes. Six alternating runs of dev builds on loopback then took 3.0 to 3.4 s with a feed and 2.7 to 4.7 s without, and both medians were 3.2 s.
  Ordering that build for later made a test of deleted files fail, because it could load an old list, so the insert does it.
- **An authority's places must stay taken** after the reply ends, or it feeds all of a crowd that comes over several seconds.

## What it doesn't cover

A liar spoils its whole subtree, which learns of that only at the end. One that trickled [could keep every empty cache closed](../bugs/one-stranger-kept-every-empty-cache-closed.md), and the fix has changed the figures for bad caches. A cache whose disk is too old for a delta asks as before. An authority behind a proxy can't check an asker's address, and so feeds everyone.
