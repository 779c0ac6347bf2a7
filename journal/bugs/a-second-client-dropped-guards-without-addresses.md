# A second client dropped guards that had no addresses yet

**Found by** a model that tested the unchanged programs.

**How it showed.** With syncs of 0.1 s, a client that started during another's save replaced all guards of their folder.

**Cause.** It read the guards before their addresses were written, and later saves took addresses only with changed guards.

**Fix.** Addresses are written first. Since release 0.5 may share the folder, each save also takes the stored address of any guard that lacks one.

**Test.** `a_client_that_starts_between_two_writes_of_another_takes_its_guards`.
