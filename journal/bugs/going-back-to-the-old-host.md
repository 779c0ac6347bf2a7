# Going back to the old host signed a second vote

Found by a model that tested the operator's procedures on real processes.

## How it showed

An authority moved, voted in a round that stayed open, and went back to its old host. It voted again, and there was a proof that it had lied.

## Cause

The old host's journal matched its old data folder.

## Fix

[A number for each host](three-standbys-signed-a-second-document.md).

## Test

`a_host_that_returns_is_lost_though_the_other_never_voted` and `three_that_go_back_to_their_old_hosts_in_a_round_sign_no_second_document`.
