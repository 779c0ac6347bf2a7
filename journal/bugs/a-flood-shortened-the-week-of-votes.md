# A flood of uploads shortened the week of votes

**Found by** a model that read the journal, where [three ways to lose old votes](../design/votes-are-kept-as-long-as-their-lists.md#what-remains) were left open. None was run again on processes.

| Way | Cause | Now |
|---|---|---|
| A flood keeps a period's evidence above 6.4 MB | The folder had 1 GiB on any disk | Beyond that it may take half of the disk's room. All of it would trade old votes for the next list |
| Slow readers hold an authority's memory for old votes | Replies were held in memory | They were already sent from their files (`slow_readers_of_every_period_hold_no_memory_and_keep_nobody_from_any`) |
| A new archive on a slow link loses votes that were about to expire when it began | They wait behind those that are due | The order stays, since fetching at the edge of expiry leaves no slack for any later votes. But `/health` now fails while the authorities should still have any that it lacks |

**Tests.** `a_flood_shortens_the_week_only_once_it_has_taken_half_of_the_room` and `votes_are_overdue_until_a_quorum_has_denied_having_them`.

**Cost.** Under a flood, an authority's votes may take up to half of its free disk.
