# `--out` went back a period

Found by a model that reviewed the client, and by a model that tested clients and connectors on real processes.

## How it showed

After a failed write of the state, or when two runs of `fetch` overlapped, an earlier list replaced a later one.

## Cause

The file was written without a look at it.

## Fix

A later list in the file stays if it verifies and is usable. Clients take turns by a lock. The proposal was to start the client from the list in `--out`, but then a request could have named a stale list that one cache had chosen.

## Test

`a_list_in_the_file_is_not_replaced_by_an_earlier_one_or_by_itself`, `a_client_looks_at_the_file_only_when_another_has_finished_with_it`.

## Cost

The first form of this fix [locked the user's folder](out-waited-for-a-lock-on-its-folder.md), and [a paused client could still set the file back](a-paused-client-set-out-back.md).
