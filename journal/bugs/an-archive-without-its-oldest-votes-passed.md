# An archive that had lost its oldest votes passed

**Found by** a model that read the journal.

**How it showed.** If the oldest votes were gone together with their parity, `audit chain` passed unless `--to` or `--votes-from` was given.

**Cause.** By default it took that for an archive which began late.

**Fix.** It expects the votes of every list that it walks, unless `--votes-from` says otherwise. A note in the folder of where the votes begin was the other option, but it can be lost as they can, and a stranger's folder can say anything.

**Test.** `an_archive_that_lacks_its_oldest_votes_passes_only_if_its_keeper_says_so`.

**Cost.** An archive that has older lists than votes needs `--votes-from`. The audit names the value.
