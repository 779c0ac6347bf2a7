# Audits of an archive's folder didn't use its parity

**Found by** a tester, a model, who saw it once.

**How it showed.** With `--saved`, one damaged file made a period's votes or up to seven lists unavailable, though the parity beside it had them. On a read-only backup nothing could mend that.

**Cause.** Only a writer mended, by writing the file again.

**Fix.** A reader runs the same mending, and keeps the result in memory. `audit chain` still fails then, since the folder is damaged. A first version read the parity through a call that renames a damaged file, so a reader could have changed the folder.

**Test.** `a_reader_makes_up_for_lost_files_from_parity_and_writes_nothing`.

**Cost.** A reader of an archive with a hole, or of one that started late, first reads the files of the 512 periods around each missing parent.

## What a tester then found

A file of votes that was gone, and not just damaged, still wasn't read through the parity, and a backup without any of its votes passed `audit chain`. A reader now tries a shelf's parity once for votes that it lacks, and the audit fails on votes that only the parity still names. The test is `votes_that_are_gone_are_read_through_parity_and_count_as_losses`.

A reader's mending also took damaged votes out of its catalog, so `audit chain` could overlook them. `a_saved_audit_that_was_cut_short_does_not_pass_when_it_is_repeated` showed that, and the audit now goes by the file.
