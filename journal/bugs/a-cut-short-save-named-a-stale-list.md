# A save that was cut short named a stale list

Found by a model that reviewed the client, and by a model that tested clients and connectors on real processes.

## How it showed

After a kill or a full disk, the next request named a stale period that one cache had chosen.

## Cause

`guards` was always written before the documents. That is right when it bars naming the newest list, and wrong when it lifts the bar.

## Fix

The bar is stored before the documents, and lifted only when the folder's newest document is the one that it was judged by. Storing the period that may be named would have changed the file, which release 0.3 must still read.

## Test

`a_stale_list_on_one_servers_word_is_not_named_after_a_failed_write`.
