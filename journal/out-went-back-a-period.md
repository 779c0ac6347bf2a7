# `--out` went back a period

Found by a model that reviewed the client, and by a model that tested clients and connectors on real processes.

## How it showed

After a failed write of the state, or when two runs of `fetch` overlapped, an earlier list replaced a later one.

## Cause

The file was written without a look at it.

## Fix

A later list in the file stays if it verifies and is usable. Clients take turns by a lock on the folder. The proposal was to start the client from the list in `--out`, but then a request could have named a stale list that one cache had chosen.

## Test

`a_list_in_the_file_is_not_replaced_by_an_earlier_one_or_by_itself`, `a_client_looks_at_the_file_only_when_another_has_finished_with_it`.

## Cost

A lock that another program holds on that folder is waited for three seconds at each look. A client that is paused for longer between its look and its write can still set the file back until the next delivery.
