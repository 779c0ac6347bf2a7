# A second `--save` spoilt the first

**Found by** a model that tested the unchanged programs.

**How it showed.** After another audit had saved into the same folder, `audit log --saved` called true leaves false, and `audit chain --saved` skipped the saved lists.

**Cause.** Each began from the folder's newest list.

**Fix.** Each audit saves the period that it began from, as `AUDIT.period`. Folders without it are read as before.

**Test.** `a_saved_audit_is_repeated_though_another_has_saved_later_lists_there`.
