# A newcomer whose leaver is dead waits while three others are down

Found by a model that reviewed the fixes for hand-overs. It is the wait after [a lost disk](three-lost-disks-undid-final-documents.md), and has no fix.

## Why

The newcomer N, three members A, B and C, and two more, L and M, are connected. The leaver and the three others are silent.

- In one run the silent four are dead, and nobody lies. Promise 2 asks for a document.
- In another they are only cut off, and L and M lie. The four never heard the last releases, or the hand-over's period had yet to come. So they and the liars were a quorum of the old committee, and gave a receipt. Promise 3 forbids a document without that upload.

N, A, B and C see the same in both. A dead leaver can't be told from one that is cut off, so its seat's memory is lost just as with its disk. Counting the answers that N fetched ahead would not help, since the receipt can come after them.

## Test

`a_newcomer_that_goes_on_without_a_sixth_peer_can_break_a_receipt` plays the second run. With `go-on` the upload is missed, and without it the newcomer waits and the upload is listed. `a_newcomer_whose_leaver_is_dead_publishes_while_three_others_are_down` is the first, and stays expected to fail.

## An escape that was modelled

The argument assumes that the four would give that receipt. A member that has answered the newcomer ahead could hold its stamps back, as for a lost peer, and the newcomer could then count those answers. `lab/model/src/stamping.rs` plays that.

| Who may back such a stamp | Result |
|---|---|
| Any five members, as today | A receipt is broken with no further fault |
| The newcomer, in its leaver's place | Safe in 5,974 states. With one lost disk besides, a receipt is broken: the lost one counts the leaver's answer, and only the newcomer has the upload |

The leaver and the newcomer would both have to back it, by reasoning. Six members that include the leaver would then give no receipt while the newcomer is down, from the confirmation until the hand-over. That trades a list with four machines down against receipts with three members and a host that has no seat yet. It would also need every member to run the rule, and a way for a host without a seat to store and back uploads. It wasn't built.
