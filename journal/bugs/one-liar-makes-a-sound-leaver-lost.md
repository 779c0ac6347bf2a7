# One liar makes a sound leaver lost

A model that tested real processes found it. A future period is void, and a hand-over is later approved for a date before it. One liar calls that hand-over undone, and its leaver waits as if it were lost.

**Cause.** One member's word has to count, since only one of five peers may know of a hand-over that truly was undone. Asking for three would break receipts.

**Fix.** A ready member says so if it knows of no undone hand-over. Once six under the same void periods have, none can turn up, and the authority stores that. It still names what a liar tells it, or peers that believed the liar would never count it.

**Tests.** `a_liar_can_not_call_a_handover_undone_that_was_approved_after_the_voiding` was expected to fail. The two after it test a restart and the count. **Cost.** One short message on each new link, in a network with void periods.

**What remains.** The liar still succeeds if the voiding truly undid another hand-over, or before five peers of this release have spoken. `a_liar_can_not_call_a_handover_undone_whose_leaver_has_no_word_of_five` is expected to fail.
Sending the releases as proof would not do: the one honest witness may have only its own.
