# A mirror started new clients from a void list

A model that tested the unchanged programs found it. A mirror kept its old network file after a voiding, and followed the true chain. New clients with the new file got no list from it.

**Cause.** Its recipes still began with the snapshot of a void period. It never checked that the snapshot's list was an ancestor of the newest.

**Fix.** A list that the chain leaves out is no start. That costs a new snapshot, also after a list that was only passed over.

**Test.** `new_clients_start_from_no_list_that_the_network_has_left_out`
