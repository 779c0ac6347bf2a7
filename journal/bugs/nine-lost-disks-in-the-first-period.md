# Nine lost disks in the first period

**Found by** a model, in the simulator's family `restarts`.

**How it showed.** On seed 103, all nine lose their disks after the first list, and one then votes on no parent while a cache has that list. On seed 111, a host stays lost beside all eight.

**Cause.** An authority that started before the second round waited for no fallback, though the first list can have uploads with receipts.
Seed 111 was the simulator's fault. A real authority asks the fallbacks at every start, and a simulated one did so only without a document.

**Fix.** Only a start before genesis needs no fallback. Sparing those that show no sign of an earlier run would have left the loss of both folders open.
A simulated host with a document now hears from the fallbacks once it waits for them alone. An earlier answer would have changed every seed's run, and could hide a fault in the catch-up.

**Cost.** Founders that start after genesis wait for every fallback's answer. Before, that began 7/12 of a period later.

**Test.** `nine_that_lose_their_disks_before_the_second_round_build_on_the_first_list` and `a_lost_host_that_starts_with_a_document_hears_from_the_fallbacks`. Both failed before.
