# In a void period `status` blamed whoever reported

Found by a model that tested the operator's commands on real processes.

## How it showed

It named the reporter as missing, said that none were working, and advised against a reboot until the void period was published.

## Cause

The monitoring knew nothing of void periods.

## Fix

Such a round has the outcome `void`, and blames nobody. Health and the advice on reboots go by the nearest periods that aren't void. The headline still says when clients' list is stale.

## Test

`nobody_is_blamed_for_a_void_period` in `crates/authority/src/monitoring/tests/present.rs`.
