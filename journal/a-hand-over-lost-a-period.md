# A hand-over that was cut off from some members lost a period

**Found by** the simulator, in seeds 7008, 7133, 7158 and 910308 of `handovers`, and narrowed by models that reviewed the round and the known faults. Some members had released a period,
and the others had voted in it in the old committee. Neither committee had six, though seven were connected for the rest of the round.

**Cause.** A member never released a round that it had voted in. Safety needs only that it has not committed there: six releases then include four honest members that never
commit, so the old committee can't decide.

**Fix.** A member whose journal covers the open round, and shows no commit, releases it too:

- at once if four have, since the old committee then has no quorum;
- after the deadline if three have, or if any have and fewer than six others have voted.

Before the deadline the liars' own releases therefore end no round. The model of hand-overs now tells a vote from a commit, and fails if a pledge may cover a commit. The
simulator's check that nobody acts in a released round counts commits, and anything said after the release.

**Tests.** `a_handover_that_four_or_five_have_released_loses_no_period`, `a_handover_that_three_of_eight_have_released_loses_no_period`,
`a_handover_that_one_or_two_of_the_last_six_have_released_loses_no_period`, and `two_that_return_just_after_a_hand_overs_cut_cost_no_period`. All four seeds pass.

**Cost.** A round that is past its deadline can be ended by three releases while some have committed in it.

**What is left.** The period is late if fewer than four had released it. It is still lost if liars help some members to commit while others that have released are cut off, or if one or two have
released and the liars vote and then stall. Carrying locks into the new committee would close that, and changes the argument for promise 1.
