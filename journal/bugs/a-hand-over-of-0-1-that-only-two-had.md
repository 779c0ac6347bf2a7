# A hand-over of release 0.1 that only two had kept them out for good

**Found by** a model that tested the runbook, as a lead. Under release 0.1 a member pledged as soon as it had a hand-over. If only two had one at the upgrade, they stopped voting from its period on, and the others never learned of it.

**Cause.** Such a pledge counts as a confirmation, and two of those may be the liars'. The hand-over has no rank, so it couldn't spread as an approved one either.

**Fix.** A hand-over that has six approvals and a member's release counts as approved, below every rank. A document then names it, and it is confirmed as any other. Liars gain nothing that they lacked: they could already
pass on any hand-over that six operators had approved, and one that operators have replaced or withdrawn loses to the ranked one.

**Test.** `its_vote_carries_a_handover_that_only_two_peers_have_pledged_to_unless_one_has_a_rank`.

**Cost.** A hand-over that six approved under release 0.1 and nobody installed can be brought in by a liar that kept the file, as it could then. A withdrawal prevents that.
