# An overdue hand-over made the worst round late

**Found by** a model that reviewed the project's records. Every relay uploads, the first three leaders are bad, four clocks are 1.9 s slow, and a hand-over is installed one period before its date.
In the simulator the last of the six served after 15.19 s, and the deadline is at 15 s.

**Cause.** While a hand-over is overdue the old committee votes two skews late, so that releases can spread. With the slow clocks that takes 5.9 s, and the bound on a round has 0.5 s to spare at its worst.
But in this round there were no releases to wait for. Nobody confirms before the naming is final, and only this round's document could make it so.

**Fix.** It waits only if it has confirmed the hand-over, or the naming is old enough to be final. While six are connected, all then pledge as soon as that document is out, and the old committee never waits.

**Tests.** `three_bad_leaders_and_slow_clocks_cost_no_deadline_while_a_hand_over_is_overdue`, and `the_old_committee_votes_two_skews_late_in_a_period_whose_handover_has_not_started`.

The wait remained after a missed period, and if the six reached each other only in the last three skews before the cut. [A later fix](liars-stalled-a-hand-over.md) shortened it.
Two other ideas were reasoned through and dropped. A shorter wait makes members stop pledging sooner, so that a partition must heal earlier. Voting at once and holding back only the commit gains 0.3 s, since a
bad first leader can still use up the wait.
