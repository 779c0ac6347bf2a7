# Votes without their uploads were kept, and passed the audit

**Found by** a model that tested release 0.6.

**How it showed.** Release 0.5.1 couldn't open some votes, so it stored a liar's copy that lacked their uploads. After the upgrade the archive never asked for the true ones, and `audit chain` vouched for them.

**Cause.** Both looked only at the file's checksum.

**Fix.** After each start the archive checks all stored votes as it checks new ones, those that the authorities can still replace first. Votes that fail count as lacking, and their file stays until a whole one replaces it. The audit makes the same check. No mark records what was checked, since a restored backup or the next release would make it untrue.

**Test.** `stored_votes_that_are_of_no_use_are_not_served_and_are_fetched_again`, and the row `votes_without_their_uploads` of the audits' table.

**Cost.** A start checks 168 lists' votes at once, and the older ones with a twentieth of a core. `audit chain` of an archive's folder took 2.0 s for 11 lists of 8,000 relays, in one run of a development build, where the release build of 0.6 took 0.5 s. That includes the first list, whose votes are nine times the usual.
