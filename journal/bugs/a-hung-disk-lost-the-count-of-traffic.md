# A hung data folder lost the count of traffic

Found by a model that tested release 0.6.

**How it showed.** A capped cache sent 93 MB while its data folder hung, ignored SIGTERM, and after a restart had counted nothing.

**Cause.** One job wrote both copies of the count, and no other began until it had ended. The last write waited for the same lock.

**Fix.** Each copy has its own writer, on a thread that nobody joins. The last write waits for 5 s at most, and the page names a copy that hangs.

**Test.** `a_copy_that_hangs_holds_up_neither_the_other_nor_a_stop`.

**Cost.** A short thread for each write, which is at most two a second with periods of 24 s or more.
