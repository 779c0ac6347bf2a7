# The manual's steps for a rival chain could lose an upload

**Found by** a model that tested the fixes, as a lead. It was then played with nine authorities in virtual time.

**How it showed.** Uploads get receipts while two chains stop publication. Operators voided only the rival's periods, as the manual said. An authority that had stamped such an upload then lost its disk, and didn't recover it. Beside two liars, the next list lacked it.

**Cause.** The upload's certificate has a height of the void chain, far above the true one. Catching up takes such a certificate only if its period is within four of the void ones, and the stall had lasted longer.

**Fix.** The void periods must include the stall, which costs nothing since it has no documents. The manual says so, and `network void --rival-chain` refuses a last period that is too long ago.

Two more leads on those steps were right, and changed only the manual. If the true chain has a hand-over, the logs name that in place of the revoked keys. And a rival chain of over 168 documents can't be voided without loss.

**Tests.** `an_upload_from_a_stall_outlasts_a_lost_disk_only_if_the_stall_is_voided_too` has both spans, and `the_runbook_ends_a_rival_chain` has the refusal.

**What was left.** Nothing checked that operators really stop within three periods of the last void one. [A start does now](a-late-stop-left-uploads-outside-a-voiding.md).
