# A running mirror didn't recover from a deleted folder

**Found by** a tester, a model. The history and the lock never came back, so each list got a new snapshot, and a second process could share the folder. Nothing at all was served until the next list.

**Cause.** Both were made only at the start, and the folder was looked at only when a list came.

**Fix.** Every 2 s the mirror checks that its lock is still the folder's, and that each file which it last published is there. If not, it takes the lock anew and publishes. The follower fetches the history again as the next two lists come.

The first fix looked only at the index. On real processes, a deleted `v1/list` or `v1/base` then still left new clients without a list until the next one came.

**Cost.** A `stat` call in 2 s for each file of the list in use and the next.

**Test.** `a_running_mirror_makes_anew_what_is_deleted_under_it`, which failed before.
