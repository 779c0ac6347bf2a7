# With no free inode, `--out` stayed empty

Found by a model that tested the fixes on real processes.

## How it showed

Once the list had expired, every `fetch` failed for want of an inode. A read-only file kept its expired list.

## Cause

The fix for [a paused client's removal](a-paused-client-removed-a-newer-list.md) emptied the file where it could make no draft. The unlink before it had freed the inode that the next list needs.

## Fix

The file is renamed, which takes no inode, and unlinked if it is the one that the client opened before it looked. A newer one is put back. Emptying is left for a file behind a link, or one that can't be renamed.

## Test

`a_removal_without_a_draft_frees_its_own_inode_and_leaves_a_newer_file`.

## Cost

If a client is paused there, an inode comes free, and another writes a list, that list is missing for a moment. A kill in that moment leaves it missing until the next write.
