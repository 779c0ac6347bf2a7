# Twenty early ranges were a new network's only guards

It was a known cost of the founding's rules.

**How it showed.** Relays in 20 wide ranges joined first, and the founding closed four lists later. Everyone else needed 192 lists to become a guard.

| Option | Verdict |
|---|---|
| Always wait 192 lists | Budgets hold during the wait, so a real launch would be slow. Reasoned only |
| Lower the age for `Guard` to that of the median range | Weights and `Stable` go by the founding too, and each would need the rule. Reasoned only |
| **Open the founding again if most ranges have missed it** | Chosen |

**Fix.** In merge version 8 its end moves up to the present list if, within 196 of the oldest listed relay's first, usable relays are in over twice as many wide ranges as founders are. Founders that are down count, or an attack on them would open it. All who have come by then are founders. So at least half the ranges end up with one.

The first build asked the new list whether the founding was over, before that had its `founding-height`. It then went by the oldest relay, and a test of the judge noticed.

The second counted 192 lists from the founding's end, which each opening moves. A model that tested it on real processes kept opening it with the same 21 ranges (`a_party_that_has_opened_it_once_gains_no_more_time_by_that`). That build also opened it for four lists without budgets each time, and now none is lifted.

**Tests.** `the_founding_opens_again_if_most_ranges_have_missed_it`. `so_it_does_for_those_that_come_after_eight_days` is expected to fail, since such a crowd looks like a flood into an established network.

**Cost.** A party with more ranges than the founders can become founders for eight more days, with as many relays as the budgets admit.
