# A full disk blamed the firewall

Found by a model that tested the operator's commands on real processes.

## How it showed

Beside the true alert came a critical one, that no peer reached the authority.

## Cause

That is concluded from unanswered questions about the time, and with a full disk it sends none.

## Fix

The wait for answers runs only while the disk takes writes.

## Test

`a_full_disk_is_not_taken_for_a_closed_port` in `crates/authority/src/monitoring/tests/present.rs`.
