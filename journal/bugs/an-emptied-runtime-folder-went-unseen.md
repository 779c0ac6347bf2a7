# An authority wrote on to files that had been removed

Found by a model that tested the fixes on real processes.

## How it showed

After `rm -r run/*` an authority stayed healthy and wrote to a journal that no longer had a name, so its next plain restart sat out a round. The same held for `records.redb`, where it went on stamping uploads.

## Cause

The databases stay open, and a write to a removed file succeeds. Missing folders were looked for only after a failed write.

## Fix

Before each write the table checks that its path still leads to the file that it has open. If not, the write fails and the authority exits, so the next start finds the loss and treats it as any other. That also catches a backup that is moved over the open file. It costs one `stat` for each commit.

Writing the file anew from memory would have kept the authority running. It was not chosen, since it would hide from the next start that the documents beside it had gone too.

## Test

`a_write_to_a_file_that_was_removed_or_replaced_fails_and_the_file_is_named`.
`an_authority_exits_when_its_runtime_folder_is_emptied_and_its_next_start_clears_drafts_away` plays it on real processes.
