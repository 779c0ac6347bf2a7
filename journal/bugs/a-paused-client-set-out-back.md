# A paused client could set a shared `--out` back

Found by the model that made the earlier fixes of `--out`, from reading the code.

## How it showed

A client that was paused for over three seconds between its look at the file and its write would put an earlier list over a later one.

## Cause

The others stop waiting for a paused client, and nothing then kept it from finishing.

## Fix

A writer first has its draft on disk. Then it takes its turn, removes every other draft of the list and the annex, looks at the file and renames its draft. So whoever changes the file after that look has removed the draft, and the late rename fails. That client starts again.

My first plan was to write the draft during the turn. On a disk that takes over three seconds, two clients would then have cancelled each other for ever.

## Test

`a_paused_client_does_not_set_the_file_back`, in which the test plays the paused client, and `a_cancelled_draft_does_not_replace_the_file`.

## Cost

The file is read twice for each new list, and clients that write at the same moment may each write a draft in vain. Removals were [given drafts later](a-paused-client-removed-a-newer-list.md).
