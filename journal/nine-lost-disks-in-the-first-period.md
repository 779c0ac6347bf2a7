# Nine lost disks in the first period

**Found by** a model, in the simulator's family `restarts`.

**How it showed.** On seed 103, all nine lose their disks after the first list, and one then votes on no parent while a cache has that list. On seed 111, a host stays lost beside all eight.

**Cause.** An authority that starts before the second round waits for no fallback, so that a new network needs none. Seed 111 is, by reading, the simulator's fault: it reports on the fallbacks only to hosts without a document.

**Fix.** None has been tried.

**Test.** `nine_that_lose_their_disks_before_the_second_round_build_on_the_first_list` and the test after it are expected to fail.
