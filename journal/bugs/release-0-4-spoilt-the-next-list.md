# A client of 0.4 spoilt the stored next list

**Found by** a model that tested the unchanged programs. After a restart without a network, there was no list.

**Cause.** Release 0.4 writes text over the binary `document-N`, and changes could start only from the binary form.

**Fix.** They are also read on top of the text, which has the same entries. New names for the files were rejected, as 0.5 wouldn't find them.

**Cost.** None.

**Test.** `changes_still_apply_to_a_base_that_has_become_text`, which failed before.
