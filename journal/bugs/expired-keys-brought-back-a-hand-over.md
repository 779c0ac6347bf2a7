# An old document by expired keys brought back a withdrawn hand-over, and shut new readers out

**Found by** a model that gave the deep search expired keys, and reasoned what they could still sign. A reader with no recent document takes one of any age, so six keys that expired long ago can give it one.

| The forged document | What followed |
|---|---|
| Makes the naming of a withdrawn hand-over final | An authority that had lost its disk confirmed it, for good. After three such losses, at any distance in time, those three and the liars were five, and all carried it out |
| Records that hand-over | The reader refused every true document, as signed by a committee that had handed over |
| Revokes every key | Authorities [already refused that](an-old-document-that-revoked-every-seat.md). Clients, caches and agents didn't: they keep an expired document, and what it says of keys |

**Cause.** A key is judged by the period that it signs for, and what a reader took from a document outlasted the keys that vouched for it.

**Fix.** A document has *lapsed* once at most two of its signing keys are unexpired, since none of those need be honest.

- Against a later document, a reader holds no revocation of a lapsed one that the identity key's own certificate doesn't back.
- An authority takes a lapsed document that records or names a hand-over which it doesn't expect only on three peers' word, since a confirmation can't be undone later.

The first form of both rules [lost a true list](a-lapsed-list-was-thrown-away.md).

Refusing every lapsed document was dropped. After an outage that outlasts the keys, the only true one looks the same, and a fallback may be its only holder.

**Tests.** `an_old_document_that_names_a_withdrawn_handover_does_not_bring_it_back`, `an_old_document_that_records_a_withdrawn_handover_shuts_nobody_out`,
`it_learns_of_a_handover_from_expired_keys_only_if_three_peers_hold_their_document`, `expired_keys_cannot_shut_a_new_reader_out_with_a_revocation` and
`a_true_revocation_outlasts_the_keys_that_signed_its_document`. The search's seeds from 4,000,000 draw these forgeries, and honest keys that run out.

A forged document that recorded a withdrawn hand-over still shut out a new client or cache, until [a later fix](a-withdrawn-hand-over-shut-new-readers-out.md).
