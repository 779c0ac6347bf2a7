# `audit proof` passed when it had caught a liar

**Found by** a model that tested release 0.6.

**How it showed.** One authority voted twice. The auditor's guide says that the command exits with 0 only if all is well, and it did.

**Cause.** A conviction counted as success, as it does for a file that is handed in to be verified.

**Fix.** Without a file it fails while a proof convicts a sitting member. See [the design](../design/what-an-audit-may-say.md).

**Test.** `a_proof_is_shown_though_only_one_holds_it_and_the_accused_names_a_replaced_handover` and `a_proof_of_equivocation_is_served_and_verified_and_a_false_one_is_refused`.

**Cost.** A changed exit code.
