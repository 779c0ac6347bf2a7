# The checker took a resent vote for the end of a lost disk

**Found by** drawn runs of release 0.6, of which 2 of 14 failed `recovery` though the product had kept to its proven wait.

**Cause.** An authority that loses its disk and keeps its journal sends its vote of the open round again, while it is still lost. The checker took any vote for proof that the loss was over, and then wanted a list.

**Fix.** Only an authority's first vote of a period ends a loss. The limits of time that end one are unchanged, so a wait that lasts too long still fails. Seeds 6332 and 6345 were run again: the old checker fails both new histories on `recovery`, and the new one passes them.

The same change counts the lists that a reboot's or a lost disk's wait excuses, by cause and with their lateness. They had been hidden among the periods that weren't due.

**Tests.** `test_a_vote_that_is_sent_again_from_the_journal_ends_no_loss` and `test_lists_that_a_proven_wait_excuses_are_counted_apart`, in `checker/tests/test_checks.py`.
