# A full disk ended `follow`

Found by a model that tested release 0.6.

**How it showed.** The disk of `--out` was full across one top. `follow` exited, and its last list stayed in the file after it had expired.

**Cause.** It tried again only after a reader's lock.

**Fix.** Once `--out` has had a list, every failure is a warning, and it tries again each second. A path that has never taken one is still refused.

**Test.** `reproductions/scripts/bad_folders.py`.

**Cost.** None.
