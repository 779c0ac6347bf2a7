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

## Cost

Where no draft can be made, as on a full disk, an expired list is still removed in the old way. It matters more that it goes. A newer one is then lost only if room is freed during such a pause.
