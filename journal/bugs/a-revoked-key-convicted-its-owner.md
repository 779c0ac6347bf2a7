# A revoked key convicted its honest owner

**Found by** a model that tested release 0.6.

**How it showed.** Ten lists after an authority had revoked a stolen key, the thief signed two messages with it, and `audit proof` named the authority.

**Cause.** Proofs were checked without regard to revocations, and the audit read no list.

**Fix.** `Equivocation::doubt` says whether a proof's period is void, or its key was revoked before that or has lapsed since. Authorities take no proof with a doubt, and at a start drop those of the first two kinds. `audit proof` and `status` ask the same. See [the design](../design/what-an-audit-may-say.md).

**Test.** `a_proof_needs_both_signatures_and_outlasts_its_key_but_a_revoked_key_makes_no_new_one`, `a_proof_by_a_key_that_is_revoked_by_now_convicts_only_if_somebody_honest_took_it_in_time`, and three rows of the audits' table.

**Cost.** `audit proof FILE` needs a server. A liar that revokes its key before any authority has the proof escapes.

**Why that has no fix.** A liar signs two claims, revokes its key, and the proof turns up afterwards. Or an honest authority revokes a stolen key, and the thief then signs the same two claims. Signatures are deterministic and undated, so the bytes, the lists and all that honest parties have seen are the same. Two liars can say that they held the proof earlier, so it takes three. Any rule that convicts in the first case convicts in the second. `a_liar_that_revokes_its_key_before_three_hold_the_proof_is_convicted` is expected to fail.

**Nor has any other design.** The liar can run the honest code in all that it sends before its revocation, and play its own thief afterwards. That holds for any message that could be added, and for keys that evolve, since the thief has the key of the period in question. A signature can show that it was made after some event, but only a witness shows that it was made before one.

Witnesses of each half could convict a liar that sent both claims to three honest authorities each, and revoked before any two had compared them. That was not built. The liar would give the second claim to only one, whose word looks like that of another liar beside a thief.

**A fix that was tried.** A liar can escape by sending its revocation just after its two claims, since authorities take no proof by a key that they have heard is revoked. I let them take one until a list has the revocation. No test objected, so I wrote the other side: an owner revokes, and its thief signs two claims a moment later. The owner was convicted, and the change was undone. `a_thief_convicts_nobody_with_a_key_whose_revocation_no_list_has_yet` now guards that. Asking that one claim be held from before the revocation doesn't help, since the thief need only sign the other.
