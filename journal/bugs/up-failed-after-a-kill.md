# `up` failed right after it was killed

Found by a model that tested the operators' runbook on real processes.

## How it showed

In 6 of 21 restarts a port was still in use.

## Cause

The nodes were still dying, and each port was tried once.

## Fix

It waits up to three seconds, as the nodes do.

## Test

`a_port_that_a_dying_node_still_holds_is_waited_for` in `crates/testnet/tests/founding.rs`.
