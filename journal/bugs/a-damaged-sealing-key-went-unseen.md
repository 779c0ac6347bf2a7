# A damaged sealing key turned clients away, and all looked well

Found by a model that tested the operator's tools on real processes.

## How it showed

Documents went on naming the old key of an authority that had joined by a hand-over. No client could use it, and there was no alert.

## Cause

It started with a random key and named none in its votes, so the merge kept the old one.

## Fix

It votes for the temporary key, keeps its retired keys, and raises an alert. The file is left alone, since it may only be unreadable.

## Test

`a_damaged_sealing_key_raises_an_alert_and_documents_name_one_that_works` in `crates/authority/tests/network/starts.rs`.
