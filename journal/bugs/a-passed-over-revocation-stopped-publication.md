# A revocation that was passed over stopped publication for good

**Found by** a model that reviewed the round. One liar revoked its own key in a document that only three saw, and signed two later ones with
the old key beside the other five. After the heal the three refused the newest for ever, and neither side had six. Clients used the same rule.

**Cause.** A reader took any document whose parent was later than its own newest to descend from that, and held every revocation against it.
After a gap it also took all but the last three documents for final, and two rival chains can be deeper than that.

**Fix.** Only the child of a reader's newest is held against all its revocations. Any other later document is held against the final ones. A
document of merge version 4 that follows a gap states the final height, so a reader that has just started knows it too. For one of version 3 the
margin of three stays, and never lowers what the reader knew.

**Tests.** `a_revocation_that_two_documents_have_passed_over_divides_nobody`, `it_takes_the_child_of_a_document_that_passed_over_its_own`,
`a_revocation_four_deep_in_one_of_two_rival_chains_divides_nobody`, and `after_a_gap_a_reader_goes_by_the_final_height_that_the_document_states`.
The four-deep test fails with the first half of the fix alone.

**What was rejected.**

| Rule | Why not |
|---|---|
| Take a refused document once three peers name it and a round has failed | [Two holders are enough to stop it](a-refused-document-with-two-holders.md), and it ignores every revocation |
| Six signatures by the document's own lines, and four by keys not known to be revoked | Readers who know better take a thief's invented list |
| Keep the final height in memory | A start after a gap knows of nothing final, and every `fetch` is a start |
| Besides, ask for four keys that no document older than three revokes | The stated height makes it needless, and three revocations in a rival chain would still divide the readers |

**Cost.** A revocation in a chain that has had no two periods in a row since is not held against a document that passes over it, however
deep it is. Its thief counted as a liar until then anyway.

**What is left.** If a final document is undone, those who saw its revocation become final refuse the rival. That now takes a whole disk,
key folder included, that comes back old beside two liars. The reader sees five good signatures and a revoked one whether the cause is that disk or a
thief, so no rule could be both safe and live.
