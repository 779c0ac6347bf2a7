# A voiding hid an archive's twins from `audit split`

**Found by** a model that read the code of release 0.6.

**How it showed.** With the new network file, `audit split A --saved` found no second list in an archive that had both.

**Cause.** A store leaves void lists out of its catalog, though their files stay. A voiding undoes the lists, but not the proof.

**Fix.** For a void period, the audit reads the folder as if nothing were void. A running archive still serves no void list.

**Test.** `void_twins_in_an_archive_still_prove_a_split`.
