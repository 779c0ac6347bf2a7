# A committee that was divided between two hand-overs could never hand over

**Found by** a model that reviewed the project's records. Four honest members confirm a hand-over. A whole disk comes back old beside two liars, the final document that named it is undone, and three confirm
its replacement. The liars confirm neither. Publication goes on, but a confirmation can't be taken back, so no hand-over ever gets six.

**Operators can now end it, and it doesn't end by itself.** `a_committee_that_is_divided_between_two_handovers_can_still_hand_over` is still expected to fail.

## The way out

A confirmation also signs the void periods, so voiding any one coming period cancels them all. Each member then confirms what its newest document names, and forgets the other. That needed no
new code, and the manual has the steps. It costs that one period's list. `it_hands_over_once_operators_have_voided_one_coming_period` plays it.

## Why they don't change sides by themselves

The four and the liars are six, so the liars can let any member pledge to the first hand-over at any moment. The first rule below was built. It passes the expected failure, and then fails
`liars_that_confirm_both_handovers_do_not_stop_a_divided_committee`: publication had not resumed ten periods after the heal. It was undone. The others were only reasoned through.

| Rule | What the liars do |
|---|---|
| Go over to what the newest document names | They show six confirmations of the first to three members just before. Those pledge to it and four to the second. No committee has six, and publication stops for good |
| Go over to the side that has more confirmations | They confirm both, to different members, with the same end |
| First promise never to pledge to the first, and go over on six such promises | They let three pledge while four promise. The same |
| Let a pledge be taken back once six have promised | The same, since only four have |

Each turns a committee that publishes into one that may not. A right rule exists: a second PBFT, with a pledge as its commit and views of its own. It would replace the argument for promise 1 in every hand-over,
for a state that needs a key folder to come back old.
