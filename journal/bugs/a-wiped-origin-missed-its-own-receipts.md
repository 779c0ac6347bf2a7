# A wiped origin left its own receipts out of its next document

Found by a model that tested the cluster under load, on real processes, and by one that reviewed the project's records.

## How it showed

Beside two liars, an origin that lost its disk or its seat voted without up to 574 uploads that it had acknowledged. If the holders stayed away for 12 periods, those were never listed.

## Cause

It took the two liars and three that held nothing as its five peers.

## Fix

[Six peers after a loss](three-lost-disks-undid-final-documents.md).

## Test

`an_upload_survives_the_loss_of_its_origins_disk` and `an_upload_survives_the_hand_over_of_its_origins_seat` in the simulator, and `an_unlisted_retirement_outlasts_one_lost_disk`. The simulator now excuses a receipt only if all its honest holders were lost at once.
