# An old document could make an authority refuse every true one

**Found by** a model that reviewed the protocol, by reasoning. An authority with no document takes one of any age, and believes its key lines. Six keys that expired long ago could give it one
that revokes every seat. It would then refuse all true documents and links.

**Cause.** A `key` line's revocation was taken on the word of the document's signers alone.

**Fix.** A merge lists each seat's certificate of the highest serial, and no certificate revokes its own key. So an authority refuses a document that revokes anything but serials below a
certificate which that seat's identity key has signed. The same goes for a former member's. The newest key of a seat is then out of any forger's reach, and the forged document gives way to the first true one.

Refusing old documents was considered. After an outage that outlasts the keys, the only true document looks just the same.

**Test.** `six_expired_keys_cannot_make_an_authority_without_a_document_refuse_the_true_ones`.

**Cost.** One signature check for each revocation in a document. Clients don't make it. They were thought to refuse old documents, and [needed another rule](expired-keys-brought-back-a-hand-over.md).
