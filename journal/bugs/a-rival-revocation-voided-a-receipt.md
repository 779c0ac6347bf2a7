# A revocation in a rival chain could void an upload that had a receipt

A model that reviewed uploads suspected it, and a test showed it.

A revoked key counts for batches up to three documents past its revocation, and an authority stamped batches up to three past its newest document. That is safe if a rival can replace only the newest.
After a gap it can replace more, and bring an earlier revocation. The stampers then dropped the certificate, and no document listed the upload. It takes a lying origin that dates its batch ahead, or a chain
of five documents that aren't final.

An authority now stamps no batch that is dated over four past its last final document. The cost is that there are no receipts while the newest [seven documents](no-receipts-after-four-gaps.md) each follow a gap, until two periods in a row are published.
Documents of merge version 3 don't say what is final after a gap, so the fault remains with those.

The test is `after_a_gap_it_stamps_nothing_that_a_rival_chains_revocation_could_void`.
