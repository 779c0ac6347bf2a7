# A revoked relay stayed out after a start that was cut off

**Found by** a model that tested [the agent's new rules](../design/one-agent-is-one-command.md), which had caused it.

**How it showed.** A relay whose keys had been revoked left, and was started again without a link. When the link came two periods later, the agent stood down for the old farewell until it was restarted.

**Cause.** Such a farewell's revision is ahead of the time, so only a list can date it. The agent looked only at the first list that it saw, which was from after its start.

**Fix.** It fetches the newest list from before its start, and returns if that shows the same revision. Nobody signs that a list is missing, so it asks again at each new list.

My first idea was to date the farewell by its entry's `idle_since`, with no request. But a second farewell leaves that as it was, so one that came after the start would have been undone.

**Tests.** `a_revoked_key_that_was_cut_off_returns_only_if_a_list_from_its_start_shows_the_farewell` and `to_withhold_that_list_only_delays_its_return`.

**Cost.** One download of a list with its annex, or at most five, for such an agent alone.

**What is left.** It still stands down if the farewell was not yet listed at its start, or if the authorities no longer keep that list. It does so too if it started in a long outage, and saw neither of the lists around that.
