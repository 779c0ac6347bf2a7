# Files that were deleted under a cache were still counted

Found by a model that tested caches and proxies on real processes.

## How it showed

`archive_documents` counted them, and each gave a 404 before it was fetched again.

## Cause

A loss was noticed only by a read.

## Fix

With each new document the archive checks that its files exist. A request that finds the loss first gets 503.

## Test

`a_deleted_file_is_missed_when_asked_for_or_at_the_next_document`.
