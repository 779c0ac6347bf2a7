# Parked relays picked their places

**Found by** a tester, a model, on real processes.

**How it showed.** An operator listed 400 `Stable` relays on one address, where only 16 can be `Valid`. Once a voiding had shown the next random value, it made all but the best 16 leave. With 13% of the usable relays it took 14 of the 16 places for four keys. Lying authorities know every value in time for that.

**Cause.** The merge withheld `Stable` only from a new key or address. A relay that was listed and unusable could come into use in the very list whose value was known.

**Fix.** Merge version 6 also withholds `Stable` from a relay that the parent had as unusable, unless the parent had no usable relay. Version 5 is released and its lists are audited, so it can't change. Ranking by address without the port would have needed no new version, but released clients would then disagree with new ones.

**Cost.** A relay that returns waits one more list for `Stable`. The commands of 0.5 can't repeat a merge of version 6.

**Test.** `a_relay_is_not_stable_in_the_list_in_which_it_becomes_usable`, which failed before.

A tester then chose among all the parked relays, and won 1 of 16 places where it had won 12. It also showed a cost: if 39 of 40 relays miss one list, the fortieth is the only `Stable` one in the next too. Waiving the rule for a large return would let an operator with many parked relays switch it off, so it stays.
