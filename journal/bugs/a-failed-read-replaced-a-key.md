# One failed read replaced a cache's key, or an authority's history

Found by a model that checked the promises on real processes.

## How it showed

With one `read` failing at its start, a fallback came back under a new identity, or with a sealing key that no client knew. By reading, an authority likewise started with no uptime history, and then wrote over the file.

## Cause

The cache read its key twice. A failure of the first read and a success of the second was taken for damage, and the bytes weren't looked at. The history's reader didn't tell damage from a failed read at all.

## Fix

One read decides for a key. The history is read again every second until the next document, and a file that was never read is set aside before the first save.

A failed read of the journal's count still discards the journal. That is the safe side, and costs one round at most.

## Test

`a_key_whose_first_read_fails_is_not_set_aside`, `a_read_that_failed_is_tried_again` and `a_file_that_was_never_read_is_not_written_over`.
