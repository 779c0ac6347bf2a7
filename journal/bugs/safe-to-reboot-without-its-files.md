# It was "safe to reboot" though it couldn't start again

Found by a model that tested the operator's tools by the manual.

## How it showed

With its network file or configuration emptied, or its key folder removed, an authority said that it was safe to reboot, and then didn't start.

## Cause

The advice went only by the round and the peers.

## Fix

It isn't safe while any of the three has a problem.

## Test

`a_reboot_is_not_safe_while_a_file_that_the_start_needs_is_unfit`.
