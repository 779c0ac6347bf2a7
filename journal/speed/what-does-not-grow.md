# What doesn't grow with the network: each target, and what stands in its way

There are always nine authorities on two cores each. These are their figures at 50,000 relays, and those of the archive and the commands that read from them. Most are single runs on shared machines, and the linked entries have the conditions.

| Figure | Before | Now | Floor | Target | Attempt | What stands in the way |
|---|---|---|---|---|---|---|
| p99 for a receipt when a quarter change keys | 5.2 to 5.8 s | **5.1 to 6.3 s** | About 3 s | 4 s | [Three changes to the links, and fewer commits](an-authority-at-50000-relays.md#receipts). None gained | The burst takes over 8 core-seconds of an authority's two cores, in a flat profile. Signatures and questions for the time must both be halved |
| Snapshots a cache from authorities, when all start empty | 1.2 | 0.034 simulated, and 0.037 for 2,000 real caches at 300 relays | | 0.05 | [Feeds](empty-caches-feed-each-other.md) | Met. A crowd that takes over 10 s turns to the authorities |
| Until 99% of those serve | | 13.2 to 14.5 s simulated, and 6.3 to 7.2 s real | About 6 s | 15 s | The same | Met. 2,000 real lists of 50,000 relays fit on no machine that was used |
| An authority's peak memory after a founding | 491 MiB | **337 MiB**, and 327 to 412 on shared cores | About 100 | 200 | [Fewer copies, and exact lengths](an-authority-at-50000-relays.md#memory) | Waiting uploads and the program take 186 MiB before the round. It needs one table of uploads that all parts index |
| What it writes in a period of 24 s; of 60 s | 102 to 111 MB | 18 to 19; **28.6 MB** | About 14 with these files | 20 | [A file of changes beside the database](an-authority-at-50000-relays.md#writes) | The uptime history, evidence and snapshot are written whole, and each sync dirties two pages |
| A search on its health page | 0.5 s, and refusals | **18 to 78 ms**, and none | 8 ms | 50 ms | [No second merge, and one pass for all results](a-search-an-annex-and-a-mirror.md#a-search-on-the-health-page) | It keeps no index, which would add to the memory above |
| An archive's first download | 91 MB | **43 MB** | 31 MB | 40 | [One source sends the snapshot](an-archive-and-an-upload-at-50000-relays.md#the-archive) | 26 MB are the founding votes. The figure also has the next list's votes |
| Its processor time in a period | 1.7 to 1.8 s | 0.6 s | 0.8 s, as estimated | 1 s | It no longer repeats the merge | Met |
| Its peak memory | 518 MiB | 166 MiB, and **297** when it catches up from another archive | | 250 | The same, and freed memory goes back at once | The founding votes are held as they came, decoded, and encoded again |
| A warm `fetch --annex` | 1.6 MB | 21 kB | | 100 kB | [The last run's files are the base](a-search-an-annex-and-a-mirror.md#the-annex) | Met |
| A repeated `relay --once` | 1.5 to 3.0 MB | 18 to 38 kB | | 100 kB | [It waits for its list to be stored](an-archive-and-an-upload-at-50000-relays.md#the-upload) | Met |

The archive's 0.6 s and 166 MiB are new. A release build of 9322ac4d started 3 s after a founding's first list, took that list's votes, and followed three more periods of 24 s. The whole network shared its eight cores.

| Other demands | State |
|---|---|
| One way to fetch lists from untrusted servers | [Built](../design/one-way-to-fetch-a-list.md) |
| No crowd makes an authority serve late | Known servers have [a thread of their own](../design/who-shares-a-thread-with-a-crowd.md), whose gain only a test shows. [A late list's crowd](witnesses-take-turns.md) no longer reaches the authorities, unless it overloads the caches too |
| No cache that is short of processor time collapses | [At a tenth of a core](a-tenth-of-a-core.md) they serve three quarters or more of a crowd on real sockets. **At 0.06 over half give up** |
| An authority behind a proxy tells senders apart, and servers have a private port | [Built](../design/who-shares-a-thread-with-a-crowd.md#proxies) |
