# One failing server failed an audit

Found by a model that tested the operator's commands on real processes.

## How it showed

A fallback answered 500, and `audit receipt` exited with 1 for an honoured receipt whose period had been missed.

## Cause

Something counted as not held only if every server said so.

## Fix

It counts as not held if most say so, and the others are named in `faults`. Going by one denial would let a liar cut an audit short while the honest servers are busy.

## Test

`a_few_failing_servers_are_named_and_fail_no_audit_but_most_do` in `crates/lanternway/tests/commands/audit.rs`.
