# Two liars and a stale key brought back a withdrawn hand-over

**Found by** a model that reviewed the protocol. One authority, on an empty disk or cut off, was shown three confirmations: the liars', and one by a key
that had expired or was finally revoked. It confirmed. Its signature and the liars' were then three for everybody, and all carried the hand-over out.

**Cause.** Three confirmations were followed on the word of the reader's newest document, which judged both expiry and revocation.

**Fix.**

- Three are followed only if the reader's newest document names that hand-over. No document ever names one that was withdrawn in time, and every document
  after a final naming does, so the rule brings along the same members as before. Otherwise it takes five, so that the reader's own is the sixth.
- A key must also be unexpired by the reader's clock, and not [known to be revoked](a-revoked-key-among-those-who-never-heard.md).

"Follow four" was proposed, and not taken. Two stale keys defeat it, and six members that hold three confirmations after a restart would wait for ever.
Following nobody before catching up was not taken either, since a newcomer catches up only once it has followed.

**Tests.** `an_expired_key_brings_back_no_withdrawn_handover_after_one_lost_disk`, `a_finally_revoked_key_brings_back_no_withdrawn_handover_through_one_that_was_cut_off`,
`it_follows_only_five_confirmations_of_a_handover_that_its_document_does_not_name`, and `without_a_document_its_clock_tells_that_a_key_has_expired`.

**Cost.** None. Three unexpired keys whose revocations an authority never heard of would still mislead that one, beside two liars.
