# What an authority spends

Figures are from `cargo bench -p lanternway-authority` (6bb120d; a scenario since a93d0b7) at 8,000 relays, on a busy 32-core machine unless they say
otherwise. CPU time is by thread, which made each cause plain without a profiler.

## Memory

The first run passed 100 MiB in its fourth period and levelled off at 121. A heap profile showed only about 65 MiB alive,
even just after a burst, and no one large owner: certified uploads 14 MiB, two documents 14, past votes 8. The guess that
something was leaking was wrong. glibc gives each thread an arena, and each arena keeps what its busiest moment needed.

| Allocator | Resident after the first uploads and 18 or more periods | After two more bursts |
|---|---|---|
| glibc | 121 MiB | 122 |
| glibc, mapping every block above 128 KiB | 100 | 103 |
| jemalloc | 94 | 112 |
| jemalloc with one arena and a decay of 1 s | 71 | 80 |
| mimalloc 3 | 94 | 95 to 110 |
| mimalloc 2, without huge pages | 90 | 89 to 92 |

Tuned jemalloc is the smallest, but its settings need either an exported symbol, which is unsafe code, or an environment
variable that `cargo install` doesn't set, and building it needs `make`. glibc's settings have the first two problems too.
mimalloc 2 was chosen (c3cd081), and the other rows were never committed. A cache's memory didn't change: 39 MiB against 36.

Over 1,000 periods of 2 s at 2,000 relays, the largest authority held 47 MiB after a minute and 51 at the end, and its disk
34 MiB once the history was full and 37 at the end, as the list grew by 9%. One of those periods was 0.16 s late, while a
second network was starting on the same eight cores.

Format 2 costs memory: a document is held as its text, its lean entries and its whole ones. In `steady` the peak went from 65 MiB
(05360cc) to 91 (5188f27), with the same CPU time. A heap profile after three bursts had 87 MiB alive, of which certified uploads were
32 and documents 24, some of it spare capacity. Trimming that (bdffe42) changed nothing that could be measured, since untouched pages
aren't resident: 89 MiB against 91 in `steady`, 506 against 482 in `ten-times`, and 206 against 208 in `upload-burst`, one run each. It was taken out.

## Deltas that nobody asks for

An authority serves through the same archive as a cache, and at first built the same twelve deltas ahead of need. Each
decodes a whole old document, 13 ms, so with a full history they would cost four times the round itself, which takes 40 ms.
Caches ask an authority only for the one-step delta, so it now builds the others on request (64f3458).

## Checking an upload twice

Every signature was first checked on the public port's thread, so that forgeries would never reach the protocol, which then
checked the good ones again in batches. On an idle machine, a burst spread over nine authorities got 10,900 to 12,700
receipts a second, but a burst at one only 6,400: its public thread was full, and half of that was the check.

Dropping the check would let forgeries into the queue, and one forgery makes the protocol check its whole batch singly. So
the first check is now made only for ten seconds after a forgery was seen (08637e2). That took the public thread from 120 to 55 µs an
upload. An attacker can switch it on with one forgery every ten seconds, which costs only the old rate.

## A slow disk

With the nine authorities' disks sharing 1,350 operations a second, all relays uploading within 4 s across the cut, and
three authorities killed in the middle, the period was served by all 3.1 to 3.4 s after the cut, and receipts took 2.7 s
at p99. That was enough, so an append-only log was not built beside redb's scattered pages.
