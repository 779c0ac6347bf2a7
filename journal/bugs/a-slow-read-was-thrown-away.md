# A slow read was thrown away

**Found by** a tester, a model, in the fix for stalled disks. One old file took 6 s to read. Every client that held its list waited 5 s and got a snapshot, and the file was called lost.

**Cause.** The caller kept what was read, and it had given up by then.

**Fix.** The thread that reads keeps it, unless the period's document was replaced meanwhile. The refusal says only that the document can't be read now.

**Cost.** None. The first client still gets a snapshot.

**Tests.** `a_list_whose_read_took_too_long_is_kept_for_the_next_client`, which failed before, and `a_list_that_was_replaced_while_it_was_read_is_not_kept`.
