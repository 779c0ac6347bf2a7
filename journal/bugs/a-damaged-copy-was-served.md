# A damaged copy was served under the right tag

Found by a model that tested caches on real processes.

## How it showed

After a flipped bit in the files without a name, texts and the snapshot went out with other bytes and the same `etag`.

## Cause

Those copies had no checksum.

## Fix

The snapshot's copy is a `memfd`, since nothing can check what `sendfile` sends. A text keeps a digest of each 4 KiB in memory, and each read is checked. Damage cuts that reply short, and the text is made again for the next.

## Test

`a_damaged_copy_is_never_served_and_is_made_again`.

## Cost

These are medians of three, in development builds on two cores of a shared machine, with a connection for each reply. They include [the lingering close](a-stray-byte-cut-a-reply-short.md).
A snapshot of 300 kB took 191 µs of the serving thread where it took 148, and a text of 1.1 MB 3.6 ms where it took 2.3. Each snapshot in use is in memory twice.

## What else was tried or weighed

Texts in a `memfd` would have been simpler, and would have given back the memory that the files were brought in to save.
