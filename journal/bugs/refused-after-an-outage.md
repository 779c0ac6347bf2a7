# A relay that kept trying was refused after an outage

A model that reviewed uploads found it.

The agent signs a new revision each quarter of an hour, and did so at each try if one liar said 409. Sixteen that found no quorum filled the key's places for 11 more documents.

The 16 places are now counted between two documents. A trial gave one more place for each document, which a liar could have taken each time with a revision that the agent had just given up.
On a conflict that fewer than three report, the agent raises its revision at the first, second, fourth and eighth try, and so on, by at most 1,024. It can't ignore them: with three down, one true conflict leaves no quorum.

The tests are `a_relay_that_kept_trying_through_an_outage_of_four_hours_gets_a_receipt_after_it` and `one_liars_409_does_not_make_it_sign_the_16_revisions_that_may_wait`.
A key can now have 16 revisions waiting for each document of a certificate's life, each paid for as before.
