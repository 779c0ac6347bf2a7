# With a full disk, four slow readers kept every slot for old texts

A model that tested caches on real processes suspected it from the code, and the model that fixed it showed it.

## How it showed

A fifth request waited for as long as they read.

## Cause

A slot was taken back by truncating its file, and a text that the disk had no room for has none.

## Fix

A text can be discarded wherever it is kept.

The same model suspected that closing such a file on a frozen file system would stop every reply. With `fsfreeze` on ext4 under Linux 7.3 it didn't, before or after this change. Older kernels' `ext4_evict_inode` does wait for the thaw, so only the archive's thread closes these files now.

## Test

`slow_readers_of_texts_that_a_full_disk_left_in_memory_lose_their_slots_too`, and `whoever_drops_a_text_leaves_its_file_for_the_archives_thread_to_close`.
