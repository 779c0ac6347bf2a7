# A paused removal took a later base of the same name

**Found by** a model that read the store. It takes clients of both forms in one folder, and cost a snapshot.

**Cause.** A base was removed by its name, however long ago it had been found unneeded.

**Fix.** It is moved aside first, and put back if the folder then needs it.

**Cost.** A renaming and a listing for each base. After such a pause, a kill or another client's tidying between the two renamings still costs the snapshot.

**Test.** `a_client_that_is_paused_before_a_removal_spares_a_later_base_of_that_name`, which failed before.
