# `status` skipped a sitting authority whose hand-over was pending

Found by a model that tested the operator's tools on real processes.

## How it showed

None of the own alerts of a member that wasn't a founder appeared while its seat had a pending or withdrawn hand-over.

## Cause

Only the founders and the newest committee were asked, and the newest was the pending one.

## Fix

The sitting committee of every answer is asked too.

## Test

`a_sitting_successor_is_asked_while_its_own_handover_is_pending` in `crates/lanternway/tests/commands/accounts.rs`.
