# An audit that was cut short passed when it was repeated

**Found by** a tester, a model, on the unchanged programs.

**How it showed.** `audit chain --save` failed at an archive's damaged votes. `audit chain --saved` on what it had saved exited with 0.

**Cause.** The lists that it had walked were in the folder, and its verdict wasn't. Release 0.5 saves no verdict, so that looked like a whole audit by it.

**Fix.** The audit marks the folder as it begins. A folder with the mark and no verdict is refused, whatever cut the walk short.

**Test.** `a_saved_audit_that_was_cut_short_does_not_pass_when_it_is_repeated`.

## What a tester then found

The mark spoilt a whole audit that release 0.5 had saved in that folder, if the new one failed. It also came after the first list, so a kill between the two left no mark. It now comes first, and records where an earlier audit there had started. The test is `a_failed_audit_spoils_none_that_release_0_5_saved`.

Another tester then had it take the lists of a saved `audit merge` for such an audit. A folder in which any audit has noted its start is no longer taken so. The test after that one shows it.
