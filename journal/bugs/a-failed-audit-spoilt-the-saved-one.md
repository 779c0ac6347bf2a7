# A failed audit spoilt the saved one

**Found by** a model that tested an earlier fix on real processes.

**How it showed.** After `audit merge --save` had failed for want of votes, `--saved` no longer repeated the audit that the folder had held.

**Cause.** [The earlier fix](a-second-save-spoilt-the-first.md) wrote `AUDIT.period` before anything had been fetched. `audit chain` did the same, and `audit receipt` replaced the saved receipt before it had checked the new one.

**Fix.** An audit replaces the earlier one only once it has a verdict. Replacing only on success was the first idea, but then a saved finding would have been repeated as the earlier pass.

**Test.** `a_saved_audit_is_replaced_by_a_finding_and_not_by_an_audit_that_came_to_no_verdict`.

**What was missed at first.** A failed `explain --save` still replaced the saved merge, as another tester found. `explain` now has its own `explain.period`.
