# An authority without its runtime folder counted as a spare

**Found by** a model that tested the unchanged programs.

**How it showed.** With two authorities down and no upload, a reboot was called safe. A third then exited at the cut, sat out the round, and the list was lost.

**Cause.** Only a write noticed that a folder was gone, and without uploads the first write is the vote's.

**Fix.** An authority that has written no record for a second looks for its folders and files. It ends at once if one is gone, so its supervisor has it back before the cut.

**Test.** `an_idle_authority_ends_when_its_runtime_folder_is_cleaned_and_not_only_at_the_cut`.
