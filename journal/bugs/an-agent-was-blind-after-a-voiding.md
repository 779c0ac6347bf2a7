# A running agent was blind after a voiding

**Found by** two models that tested the system, each on its own.

**How it showed.** Authorities signed periods of the future, and operators voided them. An agent that ran throughout then looked at no true document. It didn't upload again when its relay was dropped, didn't exit when its key was retired, and refused every receipt after a later hand-over.

**Cause.** The agent took periods to rise, in six places. It waited for a period above the last one seen, and above its receipt's `listed_from`. Its `Trust` learned only from a later period, and never dropped a hand-over. The annex was fetched only for a later list, or if the client had given up that very one. The truce with another copy of the key, and the next try of an onion key alone, also waited for a period.

**Fix.** The agent goes by the document that it is given, whatever its period. A document is new if its period is another than the last. Each one records all hand-overs and revocations, so the trust is made anew from each. That also forgets a hand-over that only void documents had.

A receipt can name a void period though the agent's client never took a void list. So any document that first comes six periods after the receipt counts. By then no list that a true receipt doesn't cover can come into use. The time is monotonic, since the relay's clock may be wrong too.

Each document is looked at once. Before, a void list that lacked the relay asked for another upload after each receipt.

**Tests.** `crates/announce/tests/agent/voiding.rs`. `the_list_in_use_replaces_a_later_one_that_the_client_no_longer_knows_of` has the fetching of annexes, and `an_onion_key_that_was_refused_alone_in_a_void_period_is_tried_again_in_a_true_one` the key.

**Cost.** The hand-overs are verified again once a period. After a receipt with a void period, the agent is blind for up to six periods.

**Not taken.** To judge every document that is far below `listed_from` would upload without end during an outage, when the last list is old.
