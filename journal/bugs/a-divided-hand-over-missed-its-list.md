# A hand-over that divided the members missed its list

**Found by** the model that made [the fix before](liars-stalled-a-hand-over.md#what-is-left). A partition let two members release a period. Liars helped the rest to commit in the old committee, and fell silent. After the heal neither committee had six, and the period had no list.

**Cause.** A release and a commit each ruled out the other for good. Any two such steps let liars stop between them.

**Fix.** A member that has committed now *parts* when another would release. It stops acting and shows its last prepares, as in a change of view. Six partings and releases start the new committee, which agrees on the document of the latest prepares.
The old members sign that, the leaver too, and the hand-over shows one period later. The argument is that of a change of view, which the model of the agreement checks. No model has partings themselves.

Three more rules came from reading what else rests on a committee's start:

- Six must have released the next period, and the partings are in the key folder. Otherwise a member could go back to stamping with the leaver, after the newcomer had caught up from it.
- Stamps in such a round count from the next period, since the document was merged before the newcomer voted. A member votes before it stamps anyway, so no test shows this rule.
- A new document still needs six releases.

**What failed.** I first let those who had left sign what the old committee decides. That is safe, but `it_keeps_its_pledge_even_after_losing_its_disk` forbids it, so members part from a decided round too.
The simulator then caught a member that parted from a round which it had released. Letting members take a release back was only reasoned: it moves the two steps, and a second partition stops between them again.

**Tests.** `a_handover_that_two_have_released_loses_no_period_to_liars_that_help_the_rest_to_commit` was expected to fail, and passes.
`a_leaver_and_its_newcomer_finish_a_round_that_two_have_left_and_four_have_committed_in` and the test after it fail if nobody parts. `handovers::partings` has the single rules.
In virtual time, with a heal 6 s after the cut, the list comes 11.1 to 13.2 s after the cut.

**Cost.** One kind of message, and one record in the key folder. Releases 0.4 and 0.5 don't part. Beside them the period can still be lost, and a parting can end a round that was stalled and might have finished late.

## What a tester then found

A model tested the fix on real processes, with no liar. It found no second list and no broken receipt, but three new ways to lose time.

- A leader preferred the inherited document even where a fresh one was allowed. Release 0.5 refuses that, so a mixed committee lost five views.
- For the same reason a period was lost when the leaver stopped with three down, since the newcomer can't sign an inherited document.
- With five upgraded members and four of 0.5, partings can cost a period that would have been late. That has [its own fix](partings-ended-a-round-beside-release-0-5.md).

A document is now [inherited only where it must be](a-lying-leader-made-a-round-need-the-leaver.md).
