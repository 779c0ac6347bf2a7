# Once the founders had gone, an authority without a document never found its peers

**Found by** a model that tested the running system. After nine hand-overs a member lost its data folder. It dialled only the founders and the first
newcomer, and refused every present member as a stranger, though its key folder had all nine hand-overs.

**Cause.** The watcher of the key folder passed on only the hand-over that follows the newest document, which without one is the first.

**Fix.** It passes on all from that one on, in order. An authority also stores every hand-over that a document shows, so one whose operator installed
none knows the chain too. It asks the newest committee that it knows for the time and for a document, and not just the one in force.

**Tests.** `without_a_document_every_handover_is_given_in_order`, `without_a_document_it_knows_each_committee_that_a_document_once_showed`, and
`without_a_document_it_asks_the_newest_committee_that_it_knows_for_one`.

**Cost.** One small file in the key folder for each hand-over that the authority took no part in.
