# A good leader was left on thin links

**Found by** the simulator's family `thin-links`, where [about one seed in fifty](what-still-fails-on-thin-links.md) had a late list in release 0.6.

**How it showed.** Seeds 9385, 9560, 9571 and 9579 were traced, and all show the same. A burst just at a cut fills several links of 100 kbit/s. Repeated batches and fetches for the next period share those with the round. The first view ends while its prepares are on their way. Each later view costs every link 20 kB of certificates, so it fails too.

**Fix.** These are late lists in runs of `thin-links` that were changed to have one burst within 3 s of a cut, or just before genesis. All had fast signatures.

| Change | Of 120 seeds | Of 240 others |
|---|---|---|
| None | 15 | 27 |
| 1. A round on full links pauses the fetching of what peers have told of | 9 | |
| 2. No batch is repeated during a round on full links | 10 | |
| 3. One that has prepared gives the view 2.5 s more | 7 | |
| 1 and 2 | | 14 |
| All three | 2 | 2 |
| All three, with the third only where every quorum has a thin link | | 2 |

The last was kept, since liars can congest links, but can't make six sound ones thin. These made no clear difference, and were dropped: repeating long messages less often (14 of 120), not repeating a proposal to those who have prepared (17), not passing a new view on at once (13), and starting an origin with a window of one packet (15).

**Tests.** `uploads_just_before_the_first_cut_on_thin_links_delay_no_period` was expected to fail, and passes. `a_round_that_thin_links_slow_down_keeps_its_good_leader` has the other seeds.

**Cost.** Where every quorum has a thin link, a lying leader can add 5 s in place of 2.5.

## What remains

With fast signatures, the unchanged family now has no late list in 350 seeds from 9300, nor in 180 from 776000. With real ones, seed 9560 still has one. Its first three leaders are slow to get their proposals out, and `a_first_burst_at_a_cut_delays_no_period_though_the_leaders_have_thin_links` is expected to fail.
Seed 9450 fails for another reason. Two bursts come just over a period apart and before the same list, so one relay has over 16 revisions waiting. The check excuses that refusal only within a period.
