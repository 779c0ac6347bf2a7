# A new archive let the oldest votes expire

**Found by** a model that read [the archive's schedule](../design/votes-are-kept-as-long-as-their-lists.md), and then simulated.

**How it showed.** A new archive on a slow link never got votes that the authorities still had when it began.

**Cause.** It owed only the votes of the 48 lists before its start, and fetched older ones when idle, newest first.

**Fix.** It owes all votes that are still kept, and fetches the oldest first. That removes the rule on what is owed.

These are simulated, with nine sources behind one link, and a start 168 lists behind. The load is the share of the link that new votes take. Each cell has how many of the first 330 lists' votes were lost.

| Order | Load 0.4 | With two liars | Load 0.9 | With two liars |
|---|---|---|---|---|
| The latest 48, and then backwards | 66 | 66 | 120 | 120 |
| The oldest first | 0 | 2 | 0 | 2 |

**Tests.** `a_new_archive_on_a_slow_link_gets_all_votes_that_were_still_kept_when_it_began` and `two_liars_cost_it_only_the_two_oldest_on_a_link_with_a_tenth_to_spare`.

**Cost.** Recent votes wait behind the week's, for up to 69 periods at a load of 0.4, and 158 at 0.9. A test had demanded 60 at that load, and was replaced. No schedule can meet that without loss: within 60 periods it would have to fetch the 60 oldest and the 48 latest, which takes 97. The new test allows each list ten periods beyond what the link needs for all votes up to its own. The worst is seven.

**The fix caused a worse loss.** A model that tested it on real processes saw a signed list that had been passed over expire behind the week's votes, which were all overdue and so came first. Each source is now asked for such a list before any votes, until it denies having one (`each_source_is_asked_for_a_passed_over_list_before_any_votes_until_it_denies_having_one`). To put it first for good would repeat hundreds of questions ahead of the votes after each outage.

**What is left.** A liar that is asked first for votes in their last few periods holds them until they expire, while the other sources are busy with the next. That costs one list's votes for each liar (`a_liar_costs_a_new_archive_on_a_slow_link_not_even_the_oldest_votes`).
Only asking three sources for each would be sure against two liars who send worthless bytes at full speed. At a load above a third the archive would then never get ahead of the expiry, so that was not built.
