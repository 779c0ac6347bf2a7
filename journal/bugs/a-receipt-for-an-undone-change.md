# An undone change got a receipt and was never listed

Two models found it, each testing real processes with no fault: one against every promise, and one that followed a relay's upload.

A setting was changed and put back within a period, or a folder was restored. The second upload got a receipt, and every later document showed the first.
A cache needed no backup for that, since it always starts at revision 1.

The ledger took a descriptor that equalled the listed entry for a repeat, and accepted any unused revision, even when a higher one was waiting. The merge lists the highest.
Now a revision must be above all that the authority has listed, accepted or seen certified, unless it is that very descriptor. Otherwise the answer is 409, and the agent counts up.
[The agent's own fault](an-agent-kept-a-strangers-key-running.md) made the wrong entry last.

The tests are `what_is_listed_gets_no_new_receipt_while_a_higher_revision_waits` and `an_unused_revision_below_one_that_waits_is_refused_and_a_repeat_is_not`.
The cost is that of two uploads of one key that race, the lower may find no quorum.
