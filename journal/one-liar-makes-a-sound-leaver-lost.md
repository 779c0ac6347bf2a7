# One liar makes a sound leaver lost

A model that tested real processes found it, and it is still open. A future period is void, and a hand-over is later approved for a date before it. One liar calls that hand-over undone, and its leaver waits as if it were lost.

One member's word has to count, since only one of five peers may know of a hand-over that truly was undone. Asking for three would break receipts.
A fix needs proof with the word: the quorum's releases, or approvals that name the void periods of their time. Neither has been tried.
`a_liar_can_not_call_a_handover_undone_that_was_approved_after_the_voiding` is expected to fail.
