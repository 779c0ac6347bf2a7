# A running archive made its removed folder again, without `archive.toml`

**Found by** a tester, a model, as a lead.

**How it showed.** The archive reported no problem. Audits didn't take the new folder for an archive's, and a second archive could lock it. New lists were stored as deltas from lists that were gone.

**Cause.** Each write made its folders if need be, and only a start made the marker and the lock.

**Fix.** Before each write or check, a writer looks for the marker. If that is gone, it claims the folder as a start does, forgets the files that are gone, and fails `/health` until a restart. Stopping would lose the votes that the authorities still have.

**Test.** `a_folder_that_is_removed_under_its_writer_becomes_a_whole_archive_again`.

**Cost.** One `stat` for each file written.
