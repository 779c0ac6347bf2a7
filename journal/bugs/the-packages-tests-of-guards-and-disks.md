# The package's tests were loose on guards, and never met a disk

**Found by** models that audited the tests.

**Guards.** `guardsNow` fetched another list if the one held had expired, which could hide an old or unstored list. `guardsFrom` forgives only the true expiry of the very list that was fetched or stored. Setting the clock back instead was a mistake, which failed on an overloaded machine, since a client counts on from the time that its list proves. `assertSameGuards` missed a new guard that the earlier list ruled out. It now allows 16 in all, and demands equality under one list.

**"has stored a guard before it gives it"** had failed once on overloaded cores. We repeated its steps 412 times, with up to 24 s between the two programs. Twice the first guard differed, and both times the later list had ruled it out. The failed run itself left no lists to examine. Its first replacement compared three guards across lists, which fails in the same way. The second program now asks no server, and must give the very same three.

**`checkText`** failed in one run. The client's text was 494 bytes shorter than one cache's, which is two signature lines, and [honest servers may differ so](what-a-client-cannot-hide.md#one-list-has-several-files). The text must now be, byte for byte, that of some server.

**A real disk.** Chromium's profiles were all in memory. "confirms a list on a real disk only once that has synced it" keeps one on the checkout's disk, holds its `fdatasync` back, and kills the whole browser. It passed at once. No power cut was tried.

**Kotlin.** The checks of `close()` and of a coroutine's signals each failed with their fix taken out.

**Open.** In two of five runs on three cores of an overloaded machine, the test network published nothing for over three periods, which failed tests in `refresh`. At that point several browsers hold their databases with busy loops, so we suspect that they starve it.
