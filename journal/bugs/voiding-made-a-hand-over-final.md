# Voiding periods made a withdrawn hand-over final

**Found by** a model that tested the operator's tools. Six authorities started with clocks that were past the date of a withdrawn hand-over, and carried it out.
After those periods were declared void, no true document named it, and yet it blocked every other hand-over until its date.

**Cause.** Voiding forgot the rounds, and not the confirmation and the pledge.

**Fix.** Forgetting those alone is unsafe. Liars keep the six releases, and could start the new committee on that date while the old one goes on. So a
confirmation or release now signs the void periods that could have named its hand-over too, and voiding cancels all that were signed before.
An authority forgets a hand-over whose date is still too far off for a true document to have named it. At first it kept any other and signed again,
which [stopped publication](voiding-divided-a-hand-over.md).

Dating each confirmation by the document behind it was considered. One that follows others has no such document, and a new key can't sign for an old date.

**Tests.** `a_handover_that_only_void_documents_named_can_be_replaced`, `what_was_signed_for_it_before_the_voiding_counts_for_nothing`, and
`a_pledge_to_a_handover_that_a_true_document_may_have_named_outlasts_the_voiding`.

**Cost.** A pending hand-over needs six authorities with the same void periods. One that keeps the old network file past those periods counts as a liar, since it
still believes in the void committee.
