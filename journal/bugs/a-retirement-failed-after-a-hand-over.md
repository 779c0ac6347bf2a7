# A retirement was reported as failed after a hand-over

A model that tested the operator's commands found it.

From a new committee's first cut until that period started, `--retire` and `--once` exited with 1 though they took effect. The agent knew only the document in use, and so not the committee that had signed its receipt.

Once three authorities give receipts of an unknown committee, the agent now fetches their newest document and asks again. Fewer could be liars who want it to download.
An approved hand-over would be smaller and come sooner, but it may have been replaced, and its newcomer would then count as a third liar.

The test is `a_new_committees_receipt_is_taken_before_its_first_document_is_in_use`. It costs one download of the document. Until the new committee has published one, the agent keeps trying, and if it gives up it says that the upload may still take effect.
