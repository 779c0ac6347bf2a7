# Revocations are dated from the archive

A model that audited the fixes pointed out [what one had left](a-cut-off-holder-spoke-for-a-forgery.md#what-remains). A model then showed it in virtual time.

After an outage, or a seat's second revocation, the newest document dates a revocation too late. A cut-off holder's word for a forged retirement then counted, beside two liars with four revoked keys.

Each authority [notes when its documents showed a revocation](one-rule-deletes-a-stamped-upload.md). That left out one that was away, lost or just upgraded. It now reads back through its archive for as long as each document shows a revocation earlier than it knew, and counts no holder's word meanwhile.
The log would give each height's period, but not a revocation that a later one hides.

The tests have `when_keys_were_revoked` in their names. The cost is that renewals by words alone wait for the archive, for at most 168 documents.

An archive reaches back 168 documents. At first an authority that couldn't read back far enough went by the oldest document that it had, and the forgery passed.
It now takes such a revocation to be older than any upload. `one_whose_archive_lacks_when_keys_were_revoked_takes_no_forgery` failed before that.
The cost falls on a true upload that has been late for over 168 documents under those keys. Such an authority takes it only with [its relay's signature](a-signature-outlives-the-accepting-keys.md).
