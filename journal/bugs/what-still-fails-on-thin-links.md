# What still fails on thin links

The family `thin-links` fails about one seed in fifty. Some failures were refused uploads that nobody had traced, and seed 50043 had looked like a regression. All runs here had fast signatures.

| Seeds 774000 to 774119, and 775000 to 775199 | Late lists | Refusals |
|---|---|---|
| f84debaa | 8 | 0 |
| d1949b8f | 6 | 0 |

So there is no sign of a regression. Four seeds fail in both. Which others do changes with any change to the code, and 50043 now passes.

## The late lists

All six traces show the same thing. A burst of 100 uploads begins 1 or 2 s before a cut, or 5 to 8 s before the network's first. The origins don't yet count the links as thin, so they pass on their first batches together. Those and their certificates fill links of 100 kbit/s, the round's own messages queue behind them, and one to three views fail.

That is the [known fault](a-link-that-lost-packets-passed-for-dead.md), and it stays. Remembering a thin link for longer might hide the later cases here, where a burst comes every second period. It would do nothing for a first burst, and wasn't tried.

## The refusal

About 175 further seeds from 776000 had four more late lists, which weren't traced, and one refusal.

In seed 776150 one relay uploads 20 times in 9 s, and the limit is 16 waiting revisions. Its last origin still has room for it, but four peers on fast links refuse it as too frequent. So the origin answers after 10 s that it found no quorum. The links' speed isn't the cause: the burst draws its 100 uploads from only nine relays.

The check excused such a relay only if the origin itself named the limit. It now also takes "no quorum" for it, as it does for a crowd that is past its budget. That excuse went when [the origin learned to name the cause](too-often-passed-for-no-quorum.md).

The earlier refusals were on other commits, and may have had another cause.
