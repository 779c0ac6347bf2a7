# Void documents stayed in the archive, and were called damaged

Found by a model that tested caches and proxies on real processes.

## How it showed

A cache that got the new network file late kept older void documents until each was asked for. It then logged them as damaged, and never removed what it set aside.

## Cause

A start verified only the newest two documents. A file that was set aside went only when its period left the archive, and a void period is never in it again.

## Fix

A start sets every void document aside, and says why. When a period leaves the archive, so does all that was set aside of it and of earlier ones.

## Test

`void_documents_are_set_aside_at_the_start_and_removed_a_week_later`.
