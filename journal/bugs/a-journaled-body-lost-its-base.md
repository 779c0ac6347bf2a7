# A journaled body could not be read after a restart

Found by a model that reviewed the round, from reading.

## How it showed

An authority prepared a document, learnt of a newer parent in the same round, and restarted. It no longer had the body. If it was the only holder, a later view that had to repeat that document could never publish.

## Cause

The journal held the body as a delta from the document that was newest when it was written. A restart brings back only the newest.

## Fix

When a newer document comes, the bodies that may be decided are coded again.

## Test

`a_prepared_body_outlasts_a_crash_though_a_newer_document_came_meanwhile`.
