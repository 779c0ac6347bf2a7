# A long delta begins again in the next period

**Found by** a model that tested [bad links](a-snapshot-began-again-at-the-top.md).

**How it shows.** A client that gets only part of a long delta in each period never has it all. Within one period, its tries add up.

**Cause.** The delta to the next list has other bytes, and a server makes deltas only to its newest lists.

**What was tried.** In a prototype the client kept the outline with the start of its delta, and asked for the rest of that one in the next period. The servers were simulated.

| The servers | Result of five tries, a period apart |
|---|---|
| Are today's | They refuse the old delta, and the client got no more bytes at all |
| Serve deltas to older lists too | Every second try ended with a stale list, which no second source confirmed. None ended with the current one |

**Why it stays.** Each server has a later list by then, so none vouches for that stale one. The client may not name it, as a cache could have chosen it to mark the client, and its next delta is as long again.
Servers would also have to make a delta from each base to every usable list, which multiplies the work that a stranger can ask of them. With periods of an hour, a link of the manual's 100 kbit/s carries 45 MB in one.

**Test.** `a_long_delta_goes_on_in_the_next_period`, in simulation, is expected to fail.
