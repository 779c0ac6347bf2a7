# A newcomer that was seated only in void periods didn't catch up for its true seat

**Found by** a model that read the code. When the hand-over came again on its true date, the newcomer voted after hearing five peers. It might have lacked what its leaver had stamped since.

**Cause.** Its record said that it had caught up for that epoch, and a voiding didn't change the record.

**Fix.** The record names the document and the round in which the authority last recovered. If either is voided, it is a newcomer again, or lost again. It then needs six peers.

**Tests.** `a_newcomer_that_was_seated_only_in_void_periods_catches_up_when_it_is_truly_seated` and `one_that_lost_its_disk_among_the_void_periods_catches_up_again`.
