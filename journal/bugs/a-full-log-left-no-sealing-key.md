# A full standard error left no sealing key

Found by a model that tested the operator's commands on real processes.

## How it showed

`keys sealing --replace` and `network assemble` panicked, the first between retiring the old key and making the new one.

## Cause

`eprintln!` panics when its write fails.

## Fix

Remarks ignore a failed write, and the key is made before the remark. An approval whose terms can't be shown is refused.

## Test

`a_standard_error_that_takes_no_writes_stops_no_command_halfway` in `crates/lanternway/tests/commands/keys.rs`.
