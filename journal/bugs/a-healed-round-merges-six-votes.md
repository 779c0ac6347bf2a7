# A healed round merges only six votes

A model that timed this release against 0.6 found this. It is open.

**How it showed.** After a partition healed in mid-round, 0.6 merged eight votes and this release six, on five seeds of five. [The measurements](../speed/what-the-fixes-of-0.7-cost.md#a-healed-round-merges-six-votes) have the times and bytes. No promise breaks, but that list's delta can be twice as long.

**Cause, by reading.** A leader waits one grace after its sixth vote, as in 0.6. Authorities now enter the next view a quarter of a second sooner after a heal, so that grace ends before the other votes have come.

**Why it stays.** A longer grace would come out of the bound on a round with dead leaders, and it was found too late to be tried in the simulator. No fix was attempted.

**Test.** `scenarios/healed-round.toml` shows it on sockets. CI doesn't run that.
