# A saved audit of the log dropped its finding

**Found by** a model that tested release 0.6.

**How it showed.** `audit log --save` failed on a false checkpoint, and passed when it was repeated from that folder. It also passed on an archive's folder.

**Cause.** No checkpoint was saved, and none counted as enough.

**Fix.** The signed notes are saved as `log.checkpoints`, and are opened and judged by the same code either way. Without any, the answer is not checked. A checkpoint that was too long only by the saver's clock is not checked either, since anyone can save today's checkpoint beside last week's list.

**Test.** The row `one_liar` of the audits' table, and its column for archives.

**Cost.** `audit log` no longer passes on an archive's folder, or on one that release 0.6 saved.
