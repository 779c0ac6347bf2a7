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

**Tests.** `a_new_archive_on_a_slow_link_gets_all_votes_that_were_still_kept_when_it_began` and `two_liars_hardly_delay_it_on_a_link_with_a_tenth_to_spare`.

**Cost.** Recent votes wait behind the week's, for up to 69 periods at a load of 0.4, and 158 at 0.9. A test had demanded 60 at that load, and was replaced. No schedule can meet that without loss: within 60 periods it would have to fetch the 60 oldest and the 48 latest, which takes 97. The new test allows each list ten periods beyond what the link needs for all votes up to its own. The worst is seven.

**The fix caused a worse loss.** A model that tested it on real processes saw a signed list that had been passed over expire behind the week's votes, which were all overdue and so came first. Each source is now asked for such a list before any votes, until it denies having one (`each_source_is_asked_for_a_passed_over_list_before_any_votes_until_it_denies_having_one`). To put it first for good would repeat hundreds of questions ahead of the votes after each outage.

**A liar still cost the oldest.** One that was asked first for votes in their last periods held them until they expired, since the other sources had passed on to the next and were busy for longer than that. Now the source with the latest votes is called away to earlier ones, if it is four times as fast as all who have been asked for those.

At first that was done only in the votes' last two periods. Nothing was lost, but at a load of 0.9 every sixth list then wasted half a download, which used up all that the link had to spare. The test of delays caught it. So a source is also called as soon as its new download has shown its speed, when it has almost nothing to lose.

A liar may instead send worthless bytes as fast as anyone. Only a further copy helps against that, so calling sources until there are two or three was built too, on that first rule. These are simulated as above. Each cell has how many of the first 90 lists' votes were lost, at loads of 0.1, 0.4 and 0.9.

| In the last two periods | No liar | Two that trickle | Two that keep pace |
|---|---|---|---|
| A source is called if it outruns the others (chosen) | 0, 0, 0 | 0, 0, 0 | 1, 2, 2 |
| Also until two have been asked | 0, 0, 35 | 0, 0, 20 | 0, 0, 30 |
| Also until three have been asked | 0, 9, 54 | 0, 0, 46 | 0, 0, 46 |

Each copy makes the next votes late, which then need copies too. So a slow link would lose dozens with no liar, to save two from liars. The second row is not even sure, since both of its sources may lie.

**Test.** `a_liar_costs_a_new_archive_on_a_slow_link_not_even_the_oldest_votes`.

**What is left.** Each liar that keeps pace can cost one list's votes (`a_liar_that_keeps_pace_costs_a_new_archive_not_even_the_oldest_votes`). We had thought that signed digests of the votes' parts would unmask it. They wouldn't, since it can send true bytes at an honest pace, and stop before the last. If the votes expire before any download can end, only requests that began earlier count, and two of those may go to liars. So every sure rule begins three copies.

Copies that are made only for the first lists can't feed on themselves, so that was built too. Each cell has how many of the first 120 lists' votes were lost, simulated at loads of 0.4 and 0.9.

| Three copies of | No liar | Two that keep pace |
|---|---|---|
| The oldest list's votes | 0, 1 | 1, 2 |
| The three oldest | 0, 5 | 0, 5 |

It helps on a link with much to spare, and loses votes with no liar on one without. A new archive doesn't know which it has. Two copies could be begun and left unread, but servers cut off such a reader, and its kernel would take a whole copy anyway. `--also-from` with an older archive mends the loss.

Calling sources away had [a fault of its own](calls-wasted-a-full-link.md).
