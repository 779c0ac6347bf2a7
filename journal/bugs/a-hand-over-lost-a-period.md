# A hand-over that was cut off from some members lost a period

**Found by** the simulator, in seeds 7008, 7133, 7158 and 910308 of `handovers`, and narrowed by models that reviewed the round and the known faults. Some members had released a period,
and the others had voted in it in the old committee. Neither committee had six, though seven were connected for the rest of the round.

**Cause.** A member never released a round that it had voted in. Safety needs only that it has not committed there: six releases then include four honest members that never
commit, so the old committee can't decide.

**Fix.** A member whose journal covers the open round, and shows no commit, releases it too:

- at once if four have, since the old committee then has no quorum;
- if any has, once the round has shown that it lacks six honest members. That is 8.5 s after the cut if fewer than six others have voted, and 19 s after it otherwise, at a period of a minute.

So the liars' own releases end no round that six honest members would finish. The model of hand-overs now tells a vote from a commit, and fails if a pledge may cover a commit. It allows a pledge at any time, so the waits don't touch promise 1.
The simulator's check that nobody acts in a released round counts commits, and anything said after the release.

The first form waited for the deadline, and then wanted three releases or too few voters. Two releases beside silent liars were then always late, and liars that voted and stalled still cost the period.
The deadline was the wrong measure: votes are due long before it, and at a period of an hour a whole round is too.

**Tests.** `a_handover_that_four_or_five_have_released_loses_no_period`, `a_handover_that_three_of_eight_have_released_loses_no_period`,
`a_handover_that_one_or_two_of_the_last_six_have_released_loses_no_period`, `a_handover_that_two_have_released_beside_silent_liars_is_on_time`,
`a_handover_that_two_have_released_loses_no_period_to_liars_that_vote_and_stall`, and `two_that_return_just_after_a_hand_overs_cut_cost_no_period`. All four seeds passed.

**Cost.** A round that is late can be ended by one release while some have committed in it.

Liars that voted and stalled could still make that period late, or cost it, until [a later fix](liars-stalled-a-hand-over.md).
