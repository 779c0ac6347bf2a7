# A new onion key brought back an exit policy that a receipt had withdrawn

A model that tested the fixes to uploads and the merge on real processes found it.

## How it showed

An exit in a full range became a non-exit, with a receipt. Before the next document it was restarted with a long policy, which had to wait, and its onion key changed.
Every document then listed the first policy and `Exit`. [An earlier fix](a-full-range-stopped-a-new-key.md) caused it; release 0.3 doesn't have it.

## Cause

A key that went alone took its other fields from the newest document, which lags the receipts. Its own receipt wasn't saved either.

## Fix

It takes them from the last acknowledged descriptor, of this run or the folder, if that has a higher revision than the entry. Every receipt is saved, through `Agent::noting_receipts`.
An agent still can't know of a receipt that isn't in its folder, as after a move to another host, until a document shows it.

## Test

`an_onion_key_that_goes_alone_brings_back_no_policy_that_a_receipt_has_withdrawn`.
