# A late answer dated an agent's start later

Found by a model that tested the agent's rules on farewells.

**How it showed.** An agent started while it was cut off, and `--leave` ran elsewhere five seconds later. When the link returned in the middle of a question for the time, the agent undid the farewell.

**Cause.** The agent took its age before it asked, and subtracted that from a time which was told up to 15 s later.

**Fix.** Each answer is moved back by the time that it took to come, so the start is never dated later than it was.

**Cost.** Whoever delays the answers dates the start earlier by as much. A farewell from just before the start then keeps the agent down until it is restarted.

**Test.** `a_question_that_is_answered_late_does_not_date_the_start_later`.
