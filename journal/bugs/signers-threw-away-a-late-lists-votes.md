# Signers threw away a late list's votes

**Found by** a model that tested the unchanged programs.

**How it showed.** With three down and the sixth signer briefly cut off, five signers kept none of a final list's votes. One lost disk then ended its audit.

**Cause.** Evidence was handed to the disk only if the finished list came while its round was open.

**Fix.** It is handed over when the authority signs. The file is written when the list comes, or after a second.

**Test.** `a_signer_gives_the_evidence_though_the_document_never_reaches_it`.

**Cost.** A list that was signed and never finished takes one of the 48 places. An authority that signs a body that it fetched still has no votes for it; those that prepared it do.
