# A passed-over list blocked a mirror's last list

A model that tested the unchanged programs found it. A client held a list that the network had passed over, and an outage followed. It called the true list undecodable, and ended with none.

**Cause.** After a delta to a stale list had failed, the client asked for no snapshot, lest the mirror try one delta after another on it.

**Fix.** It treats that as any other misfit. It names that base to no mirror again, which ends such trials, and asks for the snapshot.

**Test.** `a_list_that_was_passed_over_does_not_block_a_later_stale_one`
