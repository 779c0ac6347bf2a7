# Counters had no order

Found by a model that compared release 0.6 with 0.5.1 under old agents, and by one that attacked timed revisions.

**How it showed.** Agents of 0.5.1 count their revisions. When two of them shared a key, or one was restored from a backup, an earlier upload displaced 2 of 87 acknowledged ones. A stranger could also bring back such a relay after its drop, by posting its old descriptor.

**Cause.** Release 0.6 orders a key's uploads by their revisions alone, and a counter says nothing about time. It still admitted counters, so that old agents could go on.

**Fix.** Every authority refuses a new upload whose revision is a counter, both as its origin and as an acceptor, so a liar can't have one certified either. The status is 400, and the text says to upgrade: an old agent would answer 409 by counting on. A retirement is still taken, since it outranks every revision. So is a late upload, which already has its receipt. Listed relays stay listed.

**Cost.** An agent of 0.5.1 must upgrade before its next change. Until four authorities have upgraded, the rest can still certify a counter.

**Test.** `a_counter_gets_no_receipt_and_no_acceptance_and_its_agent_is_told_to_upgrade`. The simulator's and the search's relays all sign the time now. Tests that only number their uploads get times from `nth`.
