# A long delta begins again in the next period

**Found by** a model that tested [bad links](a-snapshot-began-again-at-the-top.md).

**How it shows.** A client that gets only part of a long delta in each period never has it all. Within one period, its tries add up.

**Cause.** The delta to the next list has other bytes, and a server makes deltas only to its newest lists.

**What was tried.** In a prototype the client kept the outline with the start of its delta, and asked for the rest of that one in the next period. The servers were simulated.

| The servers | Result of five tries, a period apart |
|---|---|
| Are today's | They refuse the old delta, and the client got no more bytes at all |
| Serve deltas to older lists too | Every second try ended with a stale list, which no second source confirmed. None ended with the current one |

**Why that failed.** Each server has a later list by then, so none vouched for the stale one. The client might not name it, as a cache could have chosen it to mark the client, and its next delta was as long again.

**Fix.** [The question names the earlier list](../design/no-waking-is-wasted.md), if the client's own clock chose that. It is then no cache's choice, and is a base once it has come. Caches build such deltas within a fixed share.

**Test.** `a_long_delta_goes_on_in_the_next_period`, with the real client and real caches in virtual time.
