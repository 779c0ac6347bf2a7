# A backup forgot acceptances unnoticed

A tester, a model, found this on real processes.

Three data folders were copied, an upload got six acceptances, and the three were restored in turn. None found that it was lost, so none [took its peers' acceptances](lost-disks-forgot-acceptances.md). A farewell of the same revision got a receipt, and was never listed.

The marker counted only stamps and votes, and a quiet network had made none since the copy.

It now counts acceptances, those that are inherited late, and word of a peer's loss, after which an authority must hold its signatures back. Each kind of record that an acceptance rests on says so itself, and they are counted once for each answer.
The tests are `a_backup_that_lacks_only_an_acceptance_or_word_of_a_loss_is_noticed` and `an_acceptance_leaves_only_after_the_marker_that_counts_it`.

The cost is one more write of the marker for each batch, on the way to its receipt.
