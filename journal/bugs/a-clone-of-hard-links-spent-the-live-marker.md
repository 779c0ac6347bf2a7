# A clone of hard links spent the live marker

**Found by** a tester, a model, as a lead from reading. No release had it.

**How it showed.** A key folder is cloned with `cp -al`, and an authority starts on the clone. It empties the old marker's file, which is also the running original's. A reboot before the original's next vote or stamp then counts as a lost disk. That costs time, and no answer.

**Cause.** A running authority wrote its marker anew only if that could still be read.

**Fix.** It does so for an emptied one too. A stopped original stays spent, as it must: the clone may have made promises for its seat.

**Test.** `one_that_a_clone_of_hard_links_has_spent_is_written_anew`, which failed before. **Cost.** None.
