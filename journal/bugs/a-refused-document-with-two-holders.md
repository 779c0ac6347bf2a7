# A refused document that only two of six held stopped publication

**Found by** a model that reviewed the protocol with a search over many periods. It broke the first fix that was tried for
[a revocation that was passed over](a-passed-over-revocation-stopped-publication.md). That was a timer, which took a refused document once three
peers named it. With two honest holders and silent liars, neither side ever had six.

**Cause and fix.** Those of the other entry. The timer was never landed.

**Test.** `a_refused_document_that_two_of_six_hold_divides_nobody`.
