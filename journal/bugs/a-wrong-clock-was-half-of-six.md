# A wrong clock was half of six

**Found by** seed 773006 of the simulator's `clocks`: an agent could get a revision that another had been able to get 3 s earlier, where the margin promises a higher one.

**Cause.** An authority tells its own time, moved into the middle of the clocks that it has heard. This one was 20 s slow, and heard five peers, two of them liars. Of six clocks the middle is the span between the third and the fourth, and the third was a liar's. So it told a time of that liar's choice, a skew before any right clock.

**Options.**

| Option | Verdict |
|---|---|
| Always take the peers' median | A right clock would then follow two liars and one wrong peer |
| Move to the far end of the middle | The same, for a right clock that is merely the earliest |
| Double the margin | Every command after a kill would wait for a case that needs three faults |
| **A clock that is over a skew from the middle is left out of it** | Chosen |

**What remains,** by reasoning: a clock that is wrong by under a further skew looks the same to its authority as a right one beside another's wrong one. The promises state that wider margin.
