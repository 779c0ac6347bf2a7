# A proposal outlived the revoked keys behind it

A model found this in virtual time, when the control of another test failed. It wasn't played on real processes.

Three authorities were cut off while two keys were revoked. Two liars and the thieves of those keys got them to prepare a document that passes over a final one. None committed.
A fourth was lost, and kept the proposal that repeated this document. At the heal it learned of the revocations, got ready, and prepared it. With the three and the liars that made six good prepares, and all signed.

A new document made an authority forget each quorum with a revoked key, but not a proposal that rested on one. It now forgets that too, unless it has prepared it.

The test is `one_that_learns_of_two_thieves_prepares_nothing_that_they_got_prepared`. I first suspected the vouches, and then a cached merge. The cost is at most that view.
