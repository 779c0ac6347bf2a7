# A hung file of ids stopped revocations

Found by a model that tested release 0.6.

**How it showed.** With a file of `reject_files` on a mount that didn't answer, a stolen key still counted seven lists after its revocation. There was no alert, SIGTERM did nothing, and a restart hung.

**Cause.** One thread read all of the operator's files and stored the votes. Only [the bandwidth file](a-blocked-bandwidth-file-stopped-every-reload.md) had been moved off it.

**Fix.** Every file and folder has an errand of its own, and the votes have a thread. See [Files that hang](../design/files-that-hang.md).

**Test.** `a_file_that_is_mistyped_gone_or_hung_keeps_its_last_ids_and_holds_up_no_other`, `a_file_whose_read_never_ends_is_read_anew_in_time` and `reproductions/scripts/bad_folders.py`.

**Cost.** Each poll starts about seven short threads. A file that begins to hang holds up the others once, for 2 s.
