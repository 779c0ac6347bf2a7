# A restart took 21 syncs

**Found by** a tester, a model: with syncs of 0.7 s, an authority took 15 s to restart.

**Cause.** `strace` shows 21 syncs of the disk before it listens. Each start writes its database anew, and the library synced that file ten times as it grew. Two markers take four, and folders seven.

**Fix.** The new file is synced once, just before it gets its name. That leaves twelve.

**Test.** `a_new_table_takes_one_sync_and_so_does_each_commit_after_it`. **Cost.** The database's file is no longer locked. Its folder is.

**What remains.** Twelve such syncs are 8.4 s. The markers' order is what tells a power cut from a restore. Some folders are synced twice, and I left that.

## Six in a row

A model that reviewed the known issues took this up again. Only six of the syncs have an order: the first marker's file and name, the database's file and name, the name of its tail, and the second marker's name. The second marker's file, the fence and both folders' own names are now synced beside the first of those. The data folder was synced three times more than its table needs, and the journal, which nobody believes after a reboot, isn't synced at all.

`reproductions/scripts/slow_restart.py` showed the bug, and now guards the fix. Letting the round go on while the disk is relabelled was only reasoned: becoming ready stores a count, which the round's messages wait for, so it would gain nothing.
