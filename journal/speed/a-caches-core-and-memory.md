# A cache's core and memory

What it says of memory and of building deltas is overtaken by [every delta ahead](every-delta-ahead.md).

## Replies a second

Every refresh is a new connection, so its set-up is most of the cost. The first version (f5e1fa3) was built for that:
a connection is polled once where it is accepted, and joins the reactor, as a task, only if it has to wait. The last
write carries `MSG_MORE`, so the FIN rides on it. A connection that has sent nothing has no HTTP buffers yet. No plainer
version was built, so what each of these gains is not known.

On a busy machine, `bench/one_cache.py rate` put copying snapshots level with nginx's `sendfile`, and I believed it. An idle
machine (89e4bed) gave 5,750 a second against 7,731, with deltas level. Snapshots now go by `sendfile` from a file in memory
(5125984). One run on the busy machine then gave 9,575 against 9,638 with keep-alive, and 7,865 against 9,483 with a
connection for each. That machine has misled once already, and the remaining gap is unexplained.

## Memory

`bench/one_cache.py memory` publishes several periods a second to a cache under load (368b1ce), on a busy shared machine.

| Step | Resident, MiB |
|---|---|
| First run: a saturated 100 Mbit/s link, every delta requested | 70 at period 100, 148 at 400 |
| A 1 Gbit/s link and clients that pause; replies dropped once out of use (44d372f) | level at about 70 |
| Only the herd's deltas requested | 55 to 68 |
| One thread for all work on documents (9bd812c); then mimalloc, for the authorities' sake (c3cd081) | 53 to 65 over 1,000 periods, peak 70 |
| The same, with `MIMALLOC_PURGE_DELAY=0`, over 200 periods | 32, peak 50 |
| The herd in real time, with full history (`bench/full-history.toml` at 89e4bed, two seeds) | peak 47.5 and 50.1 |

The first run looked like a leak. With glibc's `mmap` threshold fixed it no longer grew, so part was fragmentation. The
rest was the benchmark's: over 100 MB of replies were queued, each keeping a different period's snapshot alive, where in
real time they share one. I changed that workload, and so the second row is not a like-for-like gain.

The next guess was the far deltas, 14 MB for a whole history, but leaving them out saved less than that. `pmap` showed
four threads' arenas, of 7 to 15 MiB each, from `spawn_blocking`. One thread now does that work, though the benchmark
showed no gain above its noise. Most of what is left is freed memory that the allocator hasn't yet returned, because the
next period is never more than a fraction of a second away.

Holding all 168 documents in memory would take about 700 MB. Building all their deltas ahead would take about 2 s of the
core each period, perhaps in mid-herd. So twelve are built ahead and the rest on request, in about 13 ms. Even those twelve
were two thirds of an authority's CPU in a round, so an authority builds only one (64f3458).
