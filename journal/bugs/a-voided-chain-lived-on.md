# A voided chain lived on

A model that tested the runbook found this.

**How it showed.** Operators followed "Two chains" while the liars went on signing. After the restart all built on a list whose parent was void, `audit chain` failed, and three authorities signed no more checkpoints.

**Cause.** The runbook voided up to the period in which all stop, and allowed three more. But the next period's list is signed within that one.

**Fix.** With `--rival-chain` the command voids one period more, and the runbook allows no delay. An authority refuses to start on a new voiding that leaves it a list with a void parent. Having every reader refuse such a list was rejected: it doesn't reach the list after that one, and an authority's records of that round would stay.

**Test.** `periods_are_voided_once_and_a_rival_chain_with_the_list_that_is_signed_in_the_last` and `the_runbook_ends_a_rival_chain`.

**Cost.** One more period without a list.
