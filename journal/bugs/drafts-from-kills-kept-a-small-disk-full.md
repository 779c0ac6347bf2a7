# Drafts from kills kept a small disk full

**Found by** a model that tested the unchanged programs.

**How it showed.** After two kills on a disk with room for 2.7 lists, no run stored a list again.

**Cause.** A list's draft was removed only after a later list had been stored.

**Fix.** If a draft can't be written, the drafts of lists are removed, and the write is tried once more.

**Cost.** Another client's save that is under way then fails once.

**Test.** `other_drafts_are_removed_only_for_one_that_cannot_be_written`, which simulates the full disk.

**What failed.** The first fix removed drafts after any failed save, also one that another client had merely overtaken. That cancelled other clients' saves,
and `clients_that_store_and_tidy_at_once_never_set_the_folder_back` failed.
