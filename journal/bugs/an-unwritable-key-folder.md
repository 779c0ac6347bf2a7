# An unwritable key folder went unnoticed until a hand-over

Found by a model that tested the operator's procedures on real processes.

## How it showed

Four key folders were mounted read-only. Nothing said so until another operator installed a hand-over, and all four fell silent.

## Cause

The first write to that folder was caused by a peer's message.

## Fix

Each start writes `last-run` there, and a failure raises an alert. It doesn't stop the start, since the authority can do all its other work.

## Test

`a_key_folder_that_takes_no_writes_is_reported_at_the_start`.
