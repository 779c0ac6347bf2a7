# A stale journal was believed once the data folder was lost

Found by a model that tested the operator's procedures on real processes.

## How it showed

An early run by hand had left a journal in `/dev/shm`. The service used another. After a loss of the data folder a second run by hand believed the first, and voted twice.

## Cause

Only the data folder said which run was the last.

## Fix

The key folder says it too, in `last-run`. Peers would also show the vote that the journal lacks.

## Test

`a_journal_that_missed_a_run_is_discarded_though_the_disk_is_lost`.
