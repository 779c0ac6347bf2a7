# A failed read hid a copied marker

Found by the model that fixed restores, as it read the code for a tester's lead about failed reads. It was not shown on processes.

The marker is read once for its value, and once for the file that it names. If only the second read failed, a backup passed for a reboot. A failure now counts as a copy, which costs a catching up from six peers.

The test is `one_that_can_no_longer_be_read_may_be_a_copy`. The lead itself was sound already: `a_journal_whose_count_cannot_be_read_is_set_aside`.
