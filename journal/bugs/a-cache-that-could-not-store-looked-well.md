# A cache that could store nothing looked well

Found by a model that tested the operator's tools by the manual.

## How it showed

With a full disk or a removed folder, a cache kept only its two newest documents, and clients that were behind got snapshots. Only its log said so.

## Cause

Its page and `/health` had no finding about the disk.

## Fix

The archive notes whether its latest write failed. That is a problem on the page and in `/health`, and has a metric and a rule. The cache still answers with 200, since it serves the current list.

## Test

`a_cache_that_cannot_store_documents_says_so`.
