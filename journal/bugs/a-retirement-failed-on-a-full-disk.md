# A retirement was reported as failed on a full disk

A model that tested the operator's commands found it.

`--retire`, `--leave` and `--once` exited with 1 and named only the disk, when they had a receipt and couldn't save it. They now warn and succeed, as the running agent did. The same holds if the result can't be printed.

The test is `an_upload_that_took_effect_succeeds_though_its_receipt_can_not_be_saved`. The fix costs nothing.
