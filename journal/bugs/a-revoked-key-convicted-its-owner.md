# A revoked key convicted its honest owner

**Found by** a model that tested release 0.6.

**How it showed.** Ten lists after an authority had revoked a stolen key, the thief signed two messages with it, and `audit proof` named the authority.

**Cause.** Proofs were checked without regard to revocations, and the audit read no list.

**Fix.** `Equivocation::doubt` says whether a proof's period is void, or its key was revoked before that or has lapsed since. Authorities take no proof with a doubt, and at a start drop those of the first two kinds. `audit proof` and `status` ask the same. See [the design](../design/what-an-audit-may-say.md).

**Test.** `a_proof_needs_both_signatures_and_outlasts_its_key_but_a_revoked_key_makes_no_new_one`, `a_proof_by_a_key_that_is_revoked_by_now_convicts_only_if_somebody_honest_took_it_in_time`, and three rows of the audits' table.

**Cost.** `audit proof FILE` needs a server. A liar that revokes its key before any authority has the proof escapes.
