# Audits named operators without proof

**Found by** models: the first by testing the unchanged programs, and the second by reading the manual.

**How it showed.** With a network file from before a voiding, `audit receipt` blamed six honest stampers. `audit split` said that an operator had signed both lists, though a thief may have signed with a key that had expired or been revoked since.

**Cause.** The first ignored the list's `voided` lines. The second looked only at the two lists.

**Fix.** The first says that the network file is out of date. The second calls such signers `doubtful`, going by the clock and by the newest list, and says so when it has read no later list.

**Test.** `nobody_is_blamed_for_a_receipt_of_void_periods_that_the_network_file_lacks` and `a_key_that_has_since_expired_or_been_revoked_proves_nothing_against_its_owner`.

**Cost.** A liar becomes doubtful by revoking its key. So it stays among the `signers`, whose keys did sign.
