# A new onion key waited out a whole budget if the annex came late

A model that tested the fixes to uploads and the merge on real processes found it.

## How it showed

Six agents in full ranges restarted with a long policy and a new onion key, while the cache was paused for two seconds. Their old keys stayed in use for four more documents.

## Cause

The agent looked once, right after the refusal, for a document by which to [send the key alone](a-full-range-stopped-a-new-key.md). After a start it may have none yet.

## Fix

It looks throughout the wait. A key that fails alone is tried again once for each document, since each try takes a revision. The folder alone won't do in place of
a document, because it may be from an old backup.

## Test

`an_onion_key_goes_alone_when_the_first_document_comes_during_the_wait` and `an_onion_key_that_is_refused_alone_is_tried_once_for_each_document`.
