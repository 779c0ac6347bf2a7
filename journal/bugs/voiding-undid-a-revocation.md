# Voiding undid a revocation whose owner was away

**Found by** a model that looked for siblings of [the lost receipts](voiding-loses-receipts-given-among-void-periods.md). Void documents had revoked a key, and its owner was down. The documents after the voiding took the key again.

**Cause.** Authorities kept the revoking certificate only in memory, and a voiding restarts them all.

**Fix.** Each stores the certificate of the highest revocation that a document has shown, and carries it in its votes whenever its newest document lacks it. That costs one small record for each authority that has revoked.

**Test.** `a_revocation_that_only_void_documents_showed_is_in_the_next_though_its_owner_is_gone`.
