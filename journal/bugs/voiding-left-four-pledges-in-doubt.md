# Publication didn't resume after a voiding that left four pledges in doubt

**Found by** the model that made [the earlier fix](voiding-divided-a-hand-over.md), by reasoning. Authorities with right clocks had followed void documents' confirmations, and pledged from a hand-over's true date.
Restarted after that date, they sat out until a recent document showed that no true one had named it. With four of them, or three beside two silent liars, nobody could make that document.

**Cause.** Only a document could tell that no true naming had been final.

**Fix.** Until it has confirmed a hand-over, each authority notes in its key folder every document that names it. Two rules use the note.

- One in doubt asks its peers. Six that have held no true naming include one of the four honest voters that a final one needs. So none was final, and it forgets its pledge.
- An authority releases no period before a naming that it has held. So if the final naming was void, its four honest voters have released no true period, and no true document rests on anyone's pledge.

The second rule closes a hole in the earlier fix too. One of those voters could lose its disk, come back on the true time with the old network file, and give the fourth honest release. The new committee could then act
beside an old one that had forgotten. The model finds two documents for one period without the rule.

My first idea was to forget the pledge once the authority has caught up, since five peers would have shown it a final naming. I rejected it by reasoning: that rests on data folders, and a pledge must outlast the loss of all nine.

**The model** is `lab/model/src/voiding.rs`. It has one hand-over and one voiding, and fails without any one of its four rules. It takes the key folder to be kept, as every pledge does.
At 3 of 4 it is safe in 68,800 states for one period, and in 3,071,120 for two. At 6 of 9 it had not ended after three minutes, so that size rests on the count above.

**What stays.** An authority doesn't deny if it has held a true naming which was passed over, and the pledge then still waits for a recent document, or for a naming.
[A pledge between two voidings](a-pledge-between-two-voidings.md) took a further fix.

**Cost.** One more file in the key folder for each hand-over, written once for each document that names it before it is confirmed. A key folder that takes no write now stops its authority at the naming, a period sooner.

**Tests.** `publication_resumes_though_four_pledged_on_the_true_time_and_restart_after_the_date`, and five in the protocol's `voided.rs`.
`a_pledge_on_the_true_time_that_only_void_documents_led_to_costs_no_vote` had scripted peers that said nothing, and then the pledge must bind. Five of them now answer.
