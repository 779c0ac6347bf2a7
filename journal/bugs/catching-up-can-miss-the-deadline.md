# Catching up can miss the deadline

Found by a model that tested the cluster under load, on real processes, and by one that reviewed the project's records.

## How it showed

At 8,000 relays on 10 Mbit/s, a wiped authority took 18.5 s to catch up, and a newcomer 10 to 14.5 s from the cut. As one of the last six, each made the list late. So does one that was cut off while liars filled their shares.

## Cause

A vote needs every upload that no final document lists, and a newcomer could ask only once it was seated.

A wiped authority also took in up to three times what it lacked. Counting each certificate in the simulator showed why. An upload was asked of a second peer 0.25 s after the first, and then of a third, while on a full link an answer takes 4 s. Every peer named the asker's own stamps first, so six windows of 256 held the same uploads. The copies then queued ahead of the answers that end the recovery: for its last 10 s nothing new came.

## Fix

Once its hand-over is confirmed a newcomer fetches what the old committee holds, between rounds and at each ping. None of those answers counts, since the old committee is still stamping. In the simulator, with three down and every relay uploading, the list was served 17.0 s after the cut, and is now on time. That was not measured on real processes. I first marked the early question by its lack of a number, but a newcomer that began under release 0.3 has none either, and would have counted early answers. So it is a message of its own.

A peer is now asked for a copy only after twice the time that its own answers have lately taken, if that is over a grace. A liar can't lengthen another's time except by filling the link, when that peer's answer would be slow anyway. One that is lost expects 1 s at first, and its peers name its own stamps last.

These are from the simulator, at 8,000 relays on 10 Mbit/s, with each change added in turn. In the *trickle* nobody lies, two are down, and relays upload at an even pace. The *liars* are those of `wiped-before-the-cut.toml`.

| | Trickle: certificates | Liars: certificates | Catching up | Cut to list |
|---|---|---|---|---|
| Before | 6.6 MB | 43.3 MB | 38.9 s | 34.8 s |
| Waiting by the last answer's time | 5.7 MB | 20.7 MB | 19.2 s | 15.1 s |
| By the slowest recent one, and 1 s at first | 4.3 MB | 21.0 MB | 19.9 s | 15.8 s |
| Own stamps last | 4.3 MB | 17.6 MB | 17.1 s | 13.0 s |

The liars' uploads alone are 13 MB. The 34 MB on real processes was not measured again.

A fixed wait was not built: a liar that names another peer's uploads first could slow each window by all of it.

## What remains

[A later fix](a-round-waited-for-one-that-was-behind.md) ended most of this for one that was only cut off.

One that comes back later than this, or whose link liars fill with junk, still can't fetch those 13 MB in time. Smaller shares would narrow that, and would slow honest uploads.

I tried doing without them. One that lacked the uploads told the leader that it would prepare on vouches, and the leader then needed only five holders. In the expected failure the other five then served on time, where none had.
The sixth still served late, and I didn't trace why. It was not kept: by reasoning, the liars could be two of the five holders, give their votes to only three others, and so spoil each honest leader's view.
A sound form would have the leader gather four vouches before it proposes. No proof says that this can't be fixed.

## Test

`a_newcomer_among_the_last_six_costs_no_deadline`, `a_confirmed_newcomer_fetches_ahead_and_counts_none_of_those_answers`, `one_that_lost_its_disk_shortly_before_the_cut_costs_no_deadline` and `a_peer_whose_answers_are_slow_is_asked_for_a_copy_only_after_twice_their_time` pass. `one_that_was_cut_off_until_shortly_before_the_cut_costs_no_deadline` is expected to fail.

## A further option, only reasoned

A leader could gather four vouches for a set that five hold, before it proposes. Each liar among the five then costs it a merge and a round trip, and three tries don't fit a view of 2 s.
