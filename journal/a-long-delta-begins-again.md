# A long delta begins again in the next period

**Found by** a model that tested [bad links](a-snapshot-began-again-at-the-top.md).

**How it shows.** A client that gets only part of a long delta in each period never has it all. Within one period, its tries add up.

**Cause.** The delta to the next list has other bytes, and a server makes deltas only to its newest lists.

**Why it stays.** No fix was built. Servers would have to make a delta from each base to every usable list, which multiplies the work that a stranger can ask of them. With periods of an hour, a link of the manual's 100 kbit/s carries 45 MB in one.

**Test.** `a_long_delta_goes_on_in_the_next_period`, in simulation, is expected to fail.
