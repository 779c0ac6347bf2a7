# One liar makes a sound leaver lost

A model that tested real processes found it. A future period is void, and a hand-over is later approved for a date before it. One liar calls that hand-over undone, and its leaver waits as if it were lost.

**Cause.** One member's word has to count, since only one of five peers may know of a hand-over that truly was undone. Asking for three would break receipts.

**Fix.** A ready member says so if it knows of no undone hand-over. Once six under the same void periods have, none can turn up, and the authority stores that. It still names what a liar tells it, or peers that believed the liar would never count it.

**Tests.** `a_liar_can_not_call_a_handover_undone_that_was_approved_after_the_voiding` was expected to fail. The two after it test a restart and the count. **Cost.** One short message on each new link, in a network with void periods.

**What remains.** The liar still succeeds if the voiding truly undid another hand-over, or before five peers of this release have spoken. `a_liar_can_not_call_a_handover_undone_whose_leaver_has_no_word_of_five` is expected to fail.
Sending the releases as proof would not do: the one honest witness may have only its own.

## Two attempts at the rest

**A word for each seat.** Ready members say which hand-overs they know to be undone, and a leaver is cleared once six know of none for its own seat. That was built, in three lines. It passes `nor_can_it_after_a_voiding_that_undid_another_handover`, and not the first expected failure.

It was undone, by reasoning. The present word shows that no void committee ever sat, so none can act later. With one hand-over undone, one has sat. Three members and the newcomer that still run on the old file are a quorum with two liars, and can hand the cleared seat over after the words were given. Its leaver would then ignore the only sign that it lacks stamps. That puts a receipt at risk to save a wait.

**Five peers that never heard of the newcomer.** A newcomer has its number stored by six before it stamps. So five peers that show no number, with the leaver, should prove that it never sat, and the leaver then needs no sixth. That would end this wait, and the one for a void newcomer that truly never came. It was built, and passes `a_void_newcomer_that_never_took_its_seat_is_its_leavers_sixth`.

It loses a receipt. A newcomer whose operator has told it to go on has only five witnesses, and those can be the liars and the three that are away. `a_leaver_waits_for_a_void_newcomer_that_went_on_without_a_sixth_peer` fails with the rule, and now guards against it. Two other ways to hide the number did not break it: a revoked key, and a witness that knew the newcomer only from void lists.

The rule would also help little. A newcomer that runs has its number stored before it is seated, and an answer doesn't say which kind of number it shows. A sound rule needs a new message, and an order to go on that members store. Neither attempt has a model.
