# Rewriting the guards emptied the pins

**Found by** a model that tested the unchanged programs.

**How it showed.** After `guards` was removed under a running client, `flush` succeeded, and the next run took a stranger for its guard.

**Cause.** Pins were kept only for the guards on disk, and there were none.

**Fix.** Pins are written with the guards, for the old ones and the new, and only to add one.

**Test.** `one_save_brings_back_whichever_files_of_guards_were_removed`.
