# After a voiding, a lost authority ignored true newcomers

**Found by** a tester, a model, that checked a record of real processes under faults.

**How it showed.** Seats had long been handed over, and the network file then got one void period. An authority with an empty disk stayed lost beside eight healthy peers. With four such, five periods had no list, though all nine ran.

**Cause.** Without a document, the authority takes each hand-over that it confirmed before the voiding for undone. Its catch-up copied that view once, and kept it after documents had shown the hand-overs to be true. So it dropped the newcomers' answers. This came with the fix for [two void leavers](two-void-leavers-wait-for-each-other.md). The count of undone hand-overs was kept in the same way.

**Fix.** The catch-up forgets both as soon as its documents refute them. It never adds a pair, since answers are vetted against the pairs that were known when they came. News of an undone hand-over begins a new catch-up, as before.

**Test.** `a_true_newcomer_counts_for_one_that_loses_its_disk_after_a_voiding` and the test after it each fail without their half of the fix.
