# A round waited for an authority that was behind

**Found by** models that [reviewed the records](catching-up-can-miss-the-deadline.md#what-remains) and [tested thin links](uploads-on-thin-links-cost-the-list.md). One or two of the last six lacked many uploads, after a partition or on a thin link. No authority had the list on time.

**Cause.** A leader waited until six held the votes with all their uploads, though four vouches are enough for the rest.

**Fix.** Half a view before its turn ends, a leader settles for five holders, or else four. The earlier attempt did so at once, so liars could spoil views that would have succeeded. By this time the view is lost anyway. No message changes, so followers of any release take part.

A view also lasts longer whenever every quorum has a thin link, and one that lacks the decided document stops fetching uploads until the deadline.

These are simulated seconds from the cut until the last of six serves, at 8,000 relays. Three fail just before the cut in the rows with a link. The deadline is 15 s.

| | Before | Fewer holders | All three changes |
|---|---|---|---|
| Cut off until 6.5 s before the cut, under junk | None serves | 5.4 | On time |
| One link of 0.5 Mbit/s, 3,000 uploads | None serves | 13.0 | 10.0 |
| Two such links | None serves | 10.4 | 9.5 |
| One link of 0.25 Mbit/s, 2,000 uploads | None serves | None serves | Five serve by 12.4 |
| Two such links | None serves | None serves | Decided at 12.0, and none serves |

**Tests.** `one_that_was_cut_off_until_shortly_before_the_cut_costs_no_deadline` was expected to fail, and passes. `one_or_two_on_thin_links_that_have_fallen_behind_cost_no_deadline` plays the next two rows.

**Cost.** None was measured. A round that has six holders in time is unchanged. On thin links the view is longer, so liars can now spoil one in which a sixth holder would still have come.

## What remains

Liars that give their votes to only some, and claim to hold them, can be two of the five and spoil the view. `a_leader_that_lacks_six_holders_proposes_what_four_honest_ones_hold` is expected to fail.
Gathering the vouches first would end that. It wasn't built, since each liar then costs a merge and a round trip, and lying leaders could ask for three merges each.

A burst can outgrow any thin link. Each peer names each upload in 32 bytes, so 2,000 take 10 s at 0.25 Mbit/s before the document has begun. I also had the thin one stop all fetching from the proposal on. That made no row on time, and cost a view, so it was undone.
Only [waiting for the slowest peer](../design/proofs-of-the-limits.md#one-or-two-thin-links) would help, and one liar could then slow every receipt.

## Gathering the vouches first

That was built later (`round/trials.rs`, peer version 8). A leader without six holders asks the holders of its choice for their vouches, and leaves those who don't answer out of its next choice. Each failed trial exposes a liar, so the third choice has only honest holders. It sends the vouches with its proposal, and followers keep those apart, since a liar could displace its own by signing another.

The trials run in time that the leader spent waiting anyway, and it proposes when it did before. With no answers, as from release 0.6, it proposes as before too. A follower merges for at most two trials in a view. The model of vouches now has vouches without a prepare, and every journaled body is coded again when a newer document comes.

My first version sent the signed claims, 1.5 kB to each holder, and waited a grace more once anyone had answered. In 40 runs on thin links that raised the late lists from 13 to 24. The second sends 400 bytes, and waits only after a second trial. Beside [the other changes](../design/leaving-a-view-together.md), 6 of 40 were late with trials and 5 without.

`a_leader_that_lacks_six_holders_proposes_what_four_honest_ones_hold` passes, now with peers that answer, and with liars that spoil one choice each. A later view has 1.25 s for both trials, so with round trips of 280 ms, merges of over 0.3 s can still leave it a blind choice. No run of nine shows this attack.
