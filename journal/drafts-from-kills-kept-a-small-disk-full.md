# Drafts from kills kept a small disk full

**Found by** a model that tested the unchanged programs.

**How it showed.** After two kills on a disk with room for 2.7 lists, no run stored a list again.

**Cause.** A list's draft was removed only after a later list had been stored.

**Fix.** After a failed write, the drafts of lists are removed, and the write is tried once more.

**Cost.** Another client's save that is under way then fails once.

**Test.** `a_list_that_cannot_be_written_is_given_the_room_of_the_drafts_that_kills_left`.
