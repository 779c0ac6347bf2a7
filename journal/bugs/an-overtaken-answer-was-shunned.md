# An honest peer was shunned for an answer that came a moment late

**Found by** the model that fixed the round, by reading. It was then played on one authority.

**How it showed.** A newer document and a peer's answer for an older one came in the same turn. That peer was asked for no document for four views.

**Cause.** An answer of no use counts as a liar's. The request was still open, since requests end only with the next tick.

**Fix.** Nobody is shunned between a new document and that tick. A liar gains one useless answer for each document.

**Test.** `a_peer_whose_answer_is_overtaken_by_a_newer_document_is_not_shunned`.
