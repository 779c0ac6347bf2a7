# A stalled disk hung Node, and any client's first refresh

**Found by** a model that tested the unchanged package, and by the suite of faults that was written for its find.

**How it showed.** With syncs held for 25 s, Node answered no call for as long. Natively, a first `refresh`, `flush` and Rust's `build` waited for good. In a browser whose database stalled, a first `refresh` never ended, or a path began at guards that weren't stored.

**Cause.** Node called the disk on the client's only thread. Elsewhere, a client with no list and no guard had been left to wait on purpose.

**Fix.** No wait is longer than 20 s. A first list is then given without guards, and sooner if it would expire meanwhile. JavaScript holds its first guards back until they are stored.

In Node, a third thread calls the disk. The worker waits for each call, so a healthy disk sees the same steps as before. After 4 s it leaves syncs and renamings to that thread, which makes them in order and stops at a failure. To other clients that is a pause or a kill, which the folder's rules allow. No further save begins meanwhile.

**Rejected, on paper.** Failing the save after 4 s would never store anything on a disk that is only slow. Working on a copy, as a browser does, needs a transaction, which a shared folder lacks.

**Cost.** Node has one more thread for a client with a folder, and a round trip between threads for each call to the disk. `flush` can fail on a disk that would have finished. If the disk hangs in a write that is no sync, Node goes on as with a full one.

**Test.** `stores.ts` states the promises once, and runs them against a native client, Node and Chromium: a kill after each write, a second client, damaged lists, and full, read-only, stalled and hung storage. A preload imitates the disk's faults, and a wrapper those of IndexedDB. The stalled and hung cases failed natively and in Node before the fix, and the two of a first list in Chromium.
It also caught two faults of the fix: at a period of 4 s the first list expired in the wait, and a browser held back guards that were stored.
`a_client_with_no_list_and_no_guard_waits_for_the_limit_and_then_draws_none` replaces a test that demanded the endless wait.
