# Two network files with one fingerprint gave clients different keys

Found by a model that tested the operators' runbook on real processes.

## How it showed

A second line in `sealing_keys`, with the URL in another spelling and a stranger's key, left the fingerprint alone. New clients sealed their requests to the stranger.

## Cause

The fingerprint hashed the last line of each plain spelling, and clients used the first.

## Fix

A file that gives one server two keys, or two identities, is refused. Two lines that agree are still read.

## Test

`a_file_that_gives_one_server_two_sealing_keys_is_refused` in `crates/lanternway/tests/commands/founding.rs`.
