# A late list at a cache

On [separate machines](where-the-time-goes.md) a late list of 50,000 relays took 2.7 s to reach the median client, against a floor of 1.4. Caches computed for 4 s meanwhile. The simulation showed neither.

## Why the simulation missed it

The clients of that period held maps, since `grown-tenth` never sets `holds` back. A cache built the list's delta at once, but the map's only after three other things: the list's snapshot, the write to its disk, and the check of the `parts` line.
It waited for that write for up to a second. No watcher is called before its delta is built. The simulated archive built its first replies in no time, had no disk, and gave the others a core of their own.

The 4 s were the deltas from the other 47 lists, in both forms. Nobody was waiting for those, but on one core they take half of it from the answers.

## The critical path

These are ms on sockets, with one core for the cache and 48 lists. The steps are from timers in one build without link-time optimisation, on a busy machine. The floor counts only SHA-256, at 2 GB/s, and 5 ns for each coded symbol.

| Step | Before | Now | Floor |
|---|---|---|---|
| An authority encodes its file | 55 to 75 | The same | 2 |
| It checks that the file gives the list back | 80 to 90 | The same | 8 |
| It checks the base's copies, writes and syncs | 15 to 20 | The same | Two syncs |
| It encodes the followers' delta | 55 to 85 | Meanwhile | 1 |
| A cache decodes, hashes and verifies | 65 to 75 | The same | 8 |
| It encodes its followers' delta | 12 | The same | 1 |
| It encodes the list's delta | 10 | The same | 1 |
| The snapshot, the write, a second check of `parts`, and the base's map | About 240 | Later, or never | 0 |
| It makes the map: the text's hash again, the table and the tree of keys | 63 | 55 | 8 |
| It encodes the map's delta | 10 | The same | 1 |

`bench/late_list.py --maps` then ran on idle cores with optimised builds, old and new in turn. These are the medians and ranges of nine lists each, in ms from when the origin sends.

| | Before | Now |
|---|---|---|
| The origin makes, signs and stores it, before that | 407 (283 to 458) | 330 (246 to 400) |
| The cache passes it on | 74 (67 to 96) | 74 (67 to 98) |
| A list, one behind | 84 (74 to 109) | 81 (76 to 112) |
| **A map, one behind** | 330 (321 to 441) | **135** (126 to 172) |
| A list, two behind | 370 (362 to 478) | 155 (145 to 199) |
| A map, two behind | 396 (380 to 497) | 199 (184 to 236) |
| All deltas, in seconds of a core | 2.27 (2.06 to 2.46) | 2.14 (2.00 to 2.26) |
| The cache's peak, in MiB | 125 to 126 | 121 to 125 |

That disk syncs in a few ms. A slower one used to add its time to the last three waits, and now adds none.

What is left is seven times the floor, and less than the round trip that comes with each hop. Most of it is writing out both texts to hash them, which is the verification.

## What was done

1. Both deltas from the list before are built at once, and the map's starts from the map that is at hand.
2. The follower waits for the disk, and the thread that builds doesn't. That also holds while history is fetched.
3. A map that fits its list's digest shows the `parts` line to be true, so it isn't checked twice.
4. For 4 s after a late list, nothing is built unasked (`archive/rush.rs`). A request waits only for its own delta and those that it is padded like, unless nearer ones are requested too.
5. An authority encodes its followers' delta on another thread while it writes. It still serves nothing before the write has ended.
6. The simulation charges 3 µs a relay for a late list's first deltas. `grown` and `default` gave the same figures as before on two seeds.

Steps 1 to 4 weren't measured apart, so the gain of step 4 is only reasoned.

## With clients

Four authorities and four caches ran on four busy cores, before watches were made to last. With 20,000 relays, a tenth of a core for each cache and 2,000 clients of maps, on one seed, the first hundredth had the list after 1.8 s in place of 3.9, and 99% after 7.4 s in place of 9.3.

With 50,000 relays, a quarter of a core and 6,000 clients, that machine was too small. The old code took 10.6 s once, and left 419 without the list once. All three runs of the new code were void, since their generator fell over 0.7 s behind. One took 12.7 s.
The other two left 1,155 and 4,177 without it. Their lists had changed more, with a delta of 28 kB in place of 4.4, and why wasn't traced. Nor was the generator's lateness, which no run of the old code had.

## What wasn't done

- **Followers don't back off in such an outage.** A poll that runs its course is renewed at once. Only refused connections lengthen the pause, and one cache that gets through tells the rest. This was read, and the lab's caches had the list within 0.6 s of its first publication, unless they lacked a core.
- **Passing on the bytes that were received** would save 12 ms a hop, and let a liar's bloated delta spread.
- **A lower priority for building ahead** needs a second thread with a heap of its own, and does nothing under a quota.
- **Resting whenever clients are answered** would slow every start, and the minutes that a cache needs for its first steps.
- **Serving before the file is checked** would save an authority 85 ms. A fault of the codec could then damage every copy of a published list.

## Cheaper deltas

A base costs 18 ms for the list's delta, 13 for its map, and 17 for the map's delta, on average up to a lag of 100. No line has over 8% of the profile, and the kernel's page faults have 15%.

| Option | Gain |
|---|---|
| A map's table reuses the last equal traits, sorts from its rows, and keeps IPv6 addresses in map order | 12% of making it, and 9% of its delta. Kept |
| Loading entries in batches in the encoder's main loop, for newcomers, and in the search for a first holder | Within the noise. Dropped |

The "Now" column above had both. By count of symbols a base needs about 6 ms in all. The way there is still [an encoder that reads columns](every-delta-ahead.md#the-misses-and-their-rooflines), which wasn't built. No client waits for the total any more.

## What it costs

A cold client in those 4 s waits about 0.1 s for its snapshot to be built. Whether a delta comes at once shows that someone asked for its bucket of lags. That was so before, until all were built, and now lasts 4 s longer after a late list.
