# Liars that voted and stalled made a hand-over late, or cost its period

**Found by** the model that made [the earlier fix](a-hand-over-lost-a-period.md). A partition let two members release a period. The other five stayed in the old committee, where the liars voted and then fell silent, and the list came after 19 s.
If the liars also prepared, the five committed and there was no list. Playing it again showed that this held even if the partition had healed by the cut.

**Cause.** A member may follow a few releases only while its own leaves the others time to follow too, which takes four steps. They were timed by the clock, so each had to be a skew and a grace long.
To end by 4 s after the cut they began 6 s before it, and two releases that came at the cut were too late.

**Fix.** The steps count from a signal, so each takes only a grace. Members say that the cut has come, repeat it on three others' word, and start at six. Six connected members then start within two messages' time of each other, whatever their clocks.
One release that is known at the cut now takes all of them into the new committee, before any has voted. If none comes, they vote 2 s after the signal. With slow clocks that is up to 1.9 s sooner than before.

For a partition that heals later there is one more sign that a round lacks six honest members: a request for the next view that nobody has joined for a skew and two views.

None of this touches promise 1. The model of hand-overs allows a pledge at any time before a commit.

I first meant to vote at once and hold back only the commit. Releases would then queue behind the votes, for longer than a step.

**Tests.** `a_handover_that_some_have_released_is_on_time_beside_liars_if_all_connect_by_the_cut` and `a_handover_that_two_have_released_is_on_time_beside_liars_that_vote_and_stall` fail without it.
`liars_that_time_their_releases_do_not_divide_six_that_are_connected` guards the shorter steps. `three_bad_leaders_and_slow_clocks_cost_no_deadline_in_the_first_round_of_a_hand_over` fails if the signal is ignored, which gives the old wait of 4 s.
Two tests of the old limits were rewritten for the new ones.

**Cost.** One small message to each peer each second, for the 2 s of the count. A step is 0.5 s at a period of a minute, so on links of over 160 ms one way, liars that time their releases may divide the members.

## What is left

[A later fix](a-divided-hand-over-missed-its-list.md) ended this.

If the partition heals only after five have committed and two have left, the period is lost: `a_handover_that_two_have_released_loses_no_period_to_liars_that_help_the_rest_to_commit` is expected to fail.

I tried letting a member leave until it has signed, which promise 1 also allows. That test then passed. With liars that also commit, and don't sign, the period was lost as before, so it was undone.
Letting those who have left sign a decided document would end that case, but it is safe only if nobody leaves after a commit. So each rule moves the last step at which the liars can stop.
A real fix would carry the old committee's locks into the new one, as a change of view does. No proof says that it can't be done.
