# An unanswered question stopped receipts

Found by a model that tested the removal of the code for release 0.5.1. No release had it.

**How it showed.** In a network on merge version 6, four authorities had upgraded from 0.6 and one lost its disk. No upload got a receipt for about five periods.

**Cause.** Before merge version 7, release 0.6 holds its acceptances back after a loss until five peers second them. It does that only for the sake of 0.5.1, so the answer had been deleted with the rest.

**Fix.** An authority seconds whatever it is asked about. No promise of 0.6 or later rests on an acceptance.

**Test.** `an_acceptance_that_it_holds_back_after_a_loss_is_seconded`.
