# A stale list was confirmed by nobody

Found by a model that tested clients and connectors on real processes.

## How it showed

After a `fetch --from` that reached nothing, or damage to `guards`, the client named a stale list that one cache had chosen.

## Cause

A download from one server counted as confirmation whatever it heard, and a damaged file read as one with no bar.

## Fix

The named server must say that this list is its newest. A damaged file reads as a bar. A list that has become stale during a sleep in mid-download is barred too.

## Test

`a_named_server_confirms_a_stale_list_only_if_it_answers`, `damaged_guards_do_not_confirm_a_stale_list`, `a_list_that_a_sleep_has_made_stale_is_not_named_on_one_servers_word`.

## Cost

After damage to `guards`, a client whose list is stale takes one snapshot.
