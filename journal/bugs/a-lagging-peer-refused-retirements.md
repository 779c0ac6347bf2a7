# A lagging peer refused an honest origin's retirements

A model that tested the fixes to budgets saw this by reading, and a test confirmed it.

A peer allows twice what an origin takes, since it may be a document behind. When an origin's 16 retirements of unlisted keys [became 24](small-floods-kept-out-new-relays.md), the peer's 32 stayed. It is now 48, and derived from the origin's whole number, so a liar can pass on half as many again.

The test is `a_peer_that_is_a_document_behind_accepts_all_the_retirements_that_an_origin_takes`.
