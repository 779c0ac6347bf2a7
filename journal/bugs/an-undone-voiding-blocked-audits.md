# An undone voiding blocked audits for good

**Found by** a model that tested the fix for [void lists that accused the honest](void-lists-accused-the-honest.md). Release 0.6 didn't have it.

**How it showed.** Operators voided coming periods and undid that. From then on `audit chain`, and `audit merge` of the lists between, were not checked with the file that all authorities ran, and asked for a newer one.

**Cause.** Any list that named void periods which the file lacked was taken for a sign of an old file.

**Fix.** A voiding that stands is named until past its end. So behind the newest list only a run that has ended counts. A list beside the chain doesn't count if its neighbours on the chain name the run too. A merge doesn't depend on the file's void periods, so its parent isn't asked.

**Test.** The row `an_undone_voiding` of the audits' table, and `a_list_that_names_an_undone_voiding_can_be_merged_again`.

**Cost.** A voiding that is undone only after its periods have passed leaves the same chain as one that stands. The auditor must then add it to a copy of the file, and the message says so.
