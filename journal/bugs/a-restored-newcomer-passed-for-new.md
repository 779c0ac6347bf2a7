# A newcomer that was restored from before its seat passed for new

Found by a model that tested the fixes on real processes.

## How it showed

A newcomer was started ahead of its hand-over, and backed up. It took its seat, stamped an upload, and rebooted with that backup before its first vote. It counted its leaver as a sixth peer, and beside two stampers that had forgotten the upload a receipt was broken.

## Cause

A copied marker counted only once something had been promised. And the backup held the host's first number, so peers had no earlier one to show.

## Fix

A newcomer on a copied marker takes a new first number. If the original ever gave peers its own, they show that, and the copy is lost. If it never did, nothing can have been stamped, and the copy is new.

The next tester broke my first form twice. It missed a backup with no marker at all. And it left the copied marker in place, so a newcomer that had only moved took its own last run for another host at a restart, and waited. The marker is now replaced with the new number. Where the key folder takes no write, the journal shows that the last run was its own.

## Test

`a_newcomer_that_is_restored_from_before_its_seat_does_not_pass_for_new` and `a_moved_newcomer_that_restarts_while_it_catches_up_still_counts_its_leaver`.
