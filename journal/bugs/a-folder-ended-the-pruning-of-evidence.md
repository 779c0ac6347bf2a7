# One folder inside `evidence` ended its pruning

Found by a model that reviewed the source of release 0.6.

**How it showed.** With `lost+found` there, every save counted as failed after it had been written, and was repeated each second. Nothing was deleted any more.

**Cause.** Pruning returned its first error as the save's. Key proofs had the same shape.

**Fix.** `clear_away` removes a file and only warns. Evidence, key proofs and the servers' documents use it.

**Test.** `what_cannot_be_removed_neither_fails_a_save_nor_keeps_the_rest`.

**Cost.** None.
