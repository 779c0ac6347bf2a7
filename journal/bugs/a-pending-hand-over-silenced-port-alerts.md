# A pending hand-over silenced an authority's checks of its own ports

**Found by** a model that tested the operator's tools on real processes. With a withdrawn hand-over of its seat, an authority no longer said that nothing answered at its URL. With a pending move, it checked its future address.

**Cause.** As for [the dropped revocation](a-revocation-dropped-during-a-hand-over.md): the newest committee that it knew was taken for the present one.

**Fix.** Both checks use its entry in the committee of its newest document. Only a newcomer uses the pending one.

**Test.** `a_pending_handover_of_its_seat_does_not_change_the_addresses_that_it_checks`.

**Cost.** None.
