# A vote that reached no list held up the merge version, and no alert said so

A developer, a model, found it while asking how one authority could keep a network on an old merge version unnoticed.

## Cause

The move takes one list with all nine offers. The alert went by the votes that an authority had seen. So it didn't name a member that offers the version, in votes that always come too late for the list.

## Fix

Until the network has moved, the alert also names each member whose vote the newest list lacks. [The move itself can't be automatic](../design/proofs-of-the-limits.md#the-faults-of-an-old-merge-version).

## Test

`one_whose_offer_reaches_no_list_is_named_as_holding_up_the_move` failed first.
