# `audit receipt` believed a document that had been passed over

**Found by** a model that tested the operator's tools on real processes. Operators had accepted a loss, and the list had gone on from before a retirement. The audit said "honoured", while the key was listed again.

**Cause.** It took the document of the receipt's period from any server that held one, and never checked that the newest descends from it.

**Fix.** It walks back from the newest document. That costs one request for each document since the receipt, and `--save` keeps them all. A saved folder that lacks those between, as release 0.3's do, is still read the old way.

The same tester noted that the audit failed for every relay whose last upload is older than the archives. If the oldest document that is kept shows the upload, the verdict is now `listed`, with exit code 0.

**Tests.** `a_document_that_was_passed_over_honours_no_receipt` and `a_receipt_that_is_older_than_every_document_is_no_failure_while_its_upload_is_listed`.
