# The network of the store tests stopped publishing under load

**Found by** a developer, a model, twice, in the `stores` part of `.ci/web test`.

**Reproduced** at the first try, on three cores with 20 busy loops for a minute. Two tests of Chromium failed because list 16 had expired.

**Cause.** One process runs all nine authorities and six caches, with periods of 4 s. Its threads' `schedstat` gave, for each period:

| | It ran | Its threads waited for a core | Lists |
|---|---|---|---|
| The worst five periods | 0.12 to 0.15 s | 12.0 to 12.7 s | 17 to 19 and 21 were missed |
| After the load | 0.34 to 0.43 s | 0.6 to 1.7 s | All 14 came within 0.61 s of the cut |

So it had about a third of the time that it needs. List 20 came while the load lasted, and no halt outlasted it. This is the known limit of [starved processors](what-the-bound-on-a-round-left-out.md#starved-processors). The two earlier failures left no such record, so their cause is inferred.

Neither the code nor the tests were changed. These tests need cores that no build uses.
