# An undone voiding strands an agent that missed the undoing

A model that tested voidings found it on real processes. Release 0.6 doesn't have it. It is **still open**, and has no test.

**How it shows.** A long voiding is undone while an agent is off for three lists. The agent starts with the right network file, and refuses every list until the voided periods are over. `--once` and `--leave` from its folder fail.

**Cause.** An agent gets its lists through a client, which [believes a voiding that its last list names](../../docs/proven-limits.md#a-voiding-that-is-undone).

| Option, each only reasoned | Verdict |
|---|---|
| Go only by the network file, as servers do | Relays get a new file last. Until then an agent would take a void list again, and might pass a revision in it, and so a later farewell |
| Forget a list's voiding if the agent's own file once had it, and no longer does | It looks sound, but the folder must remember the earlier file. Not built |
