# Six expired keys and a withdrawn hand-over shut a new client or cache out

**Found by** the model that made [the first fix against expired keys](expired-keys-brought-back-a-hand-over.md). A reader with no recent list took an old one of any age. If that recorded a hand-over
which operators had approved and then replaced, the reader refused every true list until its folder was deleted.

**Cause.** A reader never drops a hand-over, and it learned them from documents that nothing vouched for any more. An earlier fix had readers forget one once its document had lapsed.
That [broke the promise](a-lapsed-list-was-thrown-away.md), since a true document lapses too. The two differ only in when they came: a true one that the reader relied on came while it was good.

**Fix.** A reader *doubts* a document that comes too late to be used, has lapsed by its clock, and records a hand-over that is new to it. It learns nothing from that, so there is nothing to drop.

- A client doesn't keep it, and doesn't blame its server. It says that the list has expired.
- A cache keeps it, since it may be the last to hold the true list. A file says which hand-overs were sure before it, so a restart changes nothing.
- The agent, which a lying authority could have given one, skips it.

Two siblings are fixed with it. The newcomer of a withdrawn hand-over has a live key, and with the liars' two that made three, so the document didn't count as lapsed. The last newcomer's key is now left out.
And a cache that held a forged document got deltas from the true one of that period, and couldn't decode them. It now asks for a snapshot if its own may be forged.

I also weighed having true documents carry the replacement's rank. A replacement can come too late, and former members can sign one, so that proves nothing.

**Tests.** `expired_keys_cannot_shut_a_new_reader_out_with_a_withdrawn_handover` had no clock, and so asked for the opposite of `a_handover_outlasts_the_keys_that_signed_its_document`. It now has both sides of the limit.
`expired_keys_cannot_shut_a_new_client_out_with_a_withdrawn_handover` and `expired_keys_cannot_shut_a_new_cache_out_with_a_withdrawn_handover` include a restart, and
`a_client_keeps_a_handover_that_it_learned_before_the_keys_expired` guards the promise. `crates/announce/tests/agent/lapsed.rs` has each way by which such a list can come to the agent.

**Cost.** In an outage that outlasts the keys, a client that missed a hand-over downloads the expired list again at each try, and learns no addresses from it.

**What is left.** A client whose clock is behind the keys' expiry can't tell, as with any rule about age. A folder that took a forged list under release 0.3 still has to be deleted.
