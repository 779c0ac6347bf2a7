# A browser confirmed writes that then failed

**Found by** a model that tested the unchanged programs.

**How it showed.** Under a small quota, `importList` and `flush` succeeded, and a reload found no list.

**Cause.** A transaction commits after the client's save has ended, and the save's result was given out.

**Fix.** Both calls wait for the transactions, and fail if anything is then unsaved. The status also reports a transaction that has stalled. One whose `put` throws is aborted.

**Test.** "confirms no list that is over the quota".
