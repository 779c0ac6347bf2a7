# Leaving a view together

## The problem

After [the earlier fixes](../bugs/a-good-leader-was-left-on-thin-links.md), seed 9560 of `thin-links` still had a late list, and so did a burst beside one of the last six on 100 kbit/s. Each of those fixes lengthens a view when the links' gauges say that they are thin. At a first burst they don't say so yet, or only at some.

The traces show one pattern. In 9560, five committed in the first view. Two had left it 1 to 2 s earlier by their own timers, and the next view began only later still. With one thin link among six, the five left a view at 8.0 s, the sixth's prepare and commit came at about 9, and the next view began at 9.5. An authority that has asked for the next view may not commit, so the time between its request and the sixth's was thrown away, view after view.

## Options

All figures are simulated, with real signatures and round trips of 280 ms. In load A, four or five of nine have 100 kbit/s and lead the first views, the first leader is cut off just after its vote, and 100 uploads come within 3 s of the cut. It has 40 seeds.

| Change | Late lists in A | Median of the others |
|---|---|---|
| None | 13 | 13.1 s |
| Leaders' [trials](../bugs/a-round-waited-for-one-that-was-behind.md#gathering-the-vouches-first), and 1 | 20 | 13.3 s |
| 1. A view's six requests go only to its leader and to those who haven't asked, without trials | 18 | 13.6 s |
| Trials, 1 and 2. Nothing that only helps to prepare is repeated to one that has | 18 | 12.0 s |
| Trials, 1, 2 and 3. A thin one fetches 16 uploads of one vote at a time | 19 | 12.0 s |
| Trials and 4. One that knows of a proposal asks for the next view only once six are impatient | 7 | 12.7 s |
| **Trials, 1 and 4** | **5** | **12.1 s** |
| Trials, 1, 2 and 4 | 6 | 12.2 s |

Any change moves single seeds across the deadline, so only the fourth clearly changes the count. The first was kept for the second that it gains beside it. The second and third were dropped, and the third could also be held up by a liar's vote.

## The rule

When its time in a view with a proposal is up, an authority says `Impatient` (peer version 8), which is unsigned and binds nobody. It asks for the next view once six have said so or asked, or three have asked, as before. So a view lasts as long as the slowest that it needs, with no gauge. Liars can't prolong it, since six honest ones are enough. The word goes a quarter of a second early, so a lying leader's view takes no longer. A view without a proposal ends as before, and a peer of release 0.6 counts by its request.

The model of the agreement lets an authority ask at any time, so it covers this.

## Two regressions, which a tester found

A model ran the first version on real processes, with a first leader whose proposal reaches only four, and a sixth that is behind with the uploads.

| The sixth | Release 0.6 served after | The first version | Cause |
|---|---|---|---|
| Runs release 0.6 | 8.8 and 11.9 s | 26.3 and 26.5 s | It has no timer without six votes, and leaves only on three requests, which no longer came |
| Runs this release | 11.4 and 12.1 s | 16.1 and 16.9 s | It started a whole view of its own only when the others' time was up |

I had taken the slowest one's timer for a measure of what it needs. But a peer's word comes after its prepare, so whoever hears that three are impatient soon has all that it will get. Its own time now ends a second later at most, and nobody waits for more than one further view. Load A then has 7 late lists in 40. A bad leader beside a slow sixth costs up to a second more than in release 0.6, or 2.5 s while that sixth has yet to upgrade. The tests are `one_without_six_votes_keeps_three_peers_waiting_for_a_second_at_most` and `it_waits_for_peers_that_say_nothing_for_one_more_view_at_most`.

A test of the monitor, with one line of 25 kbit/s, had also begun to fail: six copies of the requests reached that line before it could ask. Only the view's leader now sends them at once to those who haven't asked, and the others do at their next repeat.

## Fresh seeds

The 40 seeds above chose the rules, and flattered them. These are late lists in load A, with 80 seeds that were run only at the end.

| | The first 40 | 80 others |
|---|---|---|
| Before any change | 13 | 31 |
| The first version | 5 | 24 |
| With the wait bounded | 7 | 27 |
| With only the leader passing requests on at once, as it stands | 12 | 32 |

So load A is late about as often as it was, and the last change may have cost what the others gained. What stands is seed 9560, and load B below: with the three cut off, 14 of 30 runs are late at all six, where 22 were.

## What remains

Load A needs a burst and a failed leader beside four or five thin links. `a_burst_beside_four_thin_leaders_after_a_dead_one_costs_no_deadline` is expected to fail.

In load B, one of the last six has 100 kbit/s, 200 to 3,600 of 3,000 relays' uploads come in the last 1 to 17 s, and the other three fail 0.2 s before the cut. If they are killed, the list was late at all six in 21 of 60 runs with trials and 1, and in 13 with 2 and 4 added. In most of the rest only the thin one served late, which is a proven limit. If they are cut off, it was 22 of 30, and then 12. Those are figures of the first version.

Of those 13 and 12, all but two and one have the three first leaders among the failed. That takes 10.6 s on sound links, and the thin one needs about a second for each of the four steps that are left. `a_burst_beside_a_thin_sixth_and_three_dead_leaders_delays_only_its_own_serving` is expected to fail.

## Liars that forge the new messages

The family `views` has them. A model that tested the trials had asked what a lying leader gains by sending those at the last moment. With two such leaders, a dead third, junk, and all of 8,000 relays uploading, the sixth signature came after 9.8 to 10.3 s in four simulated runs. Without the trials it came after 9.7 to 10.1 s, and the bound is 11.3 s. A follower answers two trials a view, so no rule was added.
