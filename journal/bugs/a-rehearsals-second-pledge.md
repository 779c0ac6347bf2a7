# A rehearsal's second pledge stopped the real network

**Found by** a model that tested the fixes to keys and rounds on real processes. The founders rehearsed two hand-overs and kept their key folders. The real network stopped at its first hand-over.

**Cause.** [The first fix](a-rehearsals-pledges.md) checked the second pledge only once a document showed the committee that it leaves. But that committee must act to make the document, and obeyed the pledge.

**Fix.** The records of the following hand-over are checked as soon as a hand-over is confirmed, and at each start. The tester also saw that `revoked.pledge` named no network, so a rehearsal's revocations
could shut out real keys with lower serials. It now holds the network's identifier, and another network's is ignored.

**Tests.** `a_rehearsals_second_pledge_does_not_keep_it_out_of_the_next_committee` and `a_rehearsals_revocation_says_nothing_of_the_real_networks_keys`.

**Cost.** None.
