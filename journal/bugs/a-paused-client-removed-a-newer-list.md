# A paused client could remove a newer `--out`

Found by the model that made the earlier fixes of `--out`, from reading the code.

## How it showed

With strace holding one `fetch` for six seconds at the `unlink` of an expired list, another wrote the current list, and the first then removed it.

## Cause

A write could be [cancelled](a-paused-client-set-out-back.md), since it needs its draft. An `unlink` needs nothing that another client could take away.

## Fix

A removal has a draft too: an empty folder, into which the file is renamed. A later writer has removed that folder, so the late rename fails. The same goes for an outdated annex. A file behind a link is emptied through an ordinary draft. Under strace the rename now failed with `ENOENT`, and the list stayed.

The state folder's records clear their drafts with the same code. `Draft::remove_all` doesn't fit there, as another client may be writing a document without the lock.

## Test

`a_paused_client_does_not_remove_a_newer_list` and `a_client_removes_an_expired_list_in_a_way_that_can_be_cancelled`. Both play one of the two clients with the new draft, so only the run under strace was made on the old code.

## On a full disk

No folder can be made there, so at first the file was unlinked by its name, and the race stayed. Now the draft is then a link to its own folder, which takes no block, and the file is unlinked by a path through that link.
Where not even that can be made, the client empties the file that it opened before it looked, which can't be a newer one.

With strace holding the `unlink` on a full ext4, the newer list was lost before this, and stayed after it. The tests are `a_removal_that_takes_no_room_can_be_cancelled_too` and
`a_removal_without_a_draft_empties_its_own_file_and_no_newer_one`.

## Cost

On a disk with no free inode an empty file stayed in place of none, which [kept every later list out](no-free-inode-kept-out-empty.md).
