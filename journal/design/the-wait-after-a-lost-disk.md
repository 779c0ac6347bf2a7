# How much of the wait after a lost disk is needed

Testers' runs had 16 late lists just after an authority had come back. That family mostly brings it back with an empty or old disk, up to a sixth of a period before the cut, and then stops a seventh. It sits out a round that opens within a skew and a grace of its start, which [the model](../../lab/simulator.md#the-model-check) shows to be needed in full. It also waits 10 s before it asks, at any period, which is most of a round of a minute and longer than a tester's whole period.

That wait is older than [the holding back of stamps](../bugs/a-lying-origin-gathered-stamps-across-a-loss.md), which copes with an origin that waits for any time. So I guessed that it was redundant, and wrote `lab/model/src/stamping.rs` before removing it.

| Lost disks | Without the wait | With it |
|---|---|---|
| One | Safe in 1,324 states | Safe |
| Two in a row | A receipt is broken, in 19 steps | Safe in 134,428 states |
| Three | Not finished in 90 s | Not run |

The guess was wrong. A peer that holds its stamp back after the first loss counts the second authority's word, and that one loses its disk and catches up before the last backer has stored the upload. The wait outlasts that count.

So the proof demands the wait only if another disk was lost in the last few periods. Skipping it otherwise would need each answer to say whose loss its sender knows of, and any liar or peer of release 0.6 would bring it back. At hourly periods it is 10 s of the 900 that a round has. It stays.
