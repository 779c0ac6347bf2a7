# A health check hung a cache whose disk hung

Found by a model that tested release 0.6.

**How it showed.** With the data folder on a dead mount, one request for `/health` stopped all serving.

**Cause.** The answer looked for the file `split`, on the thread that serves.

**Fix.** The archive's reader looks for it once a second, and keeps the answer in a flag. That look also tells an idle cache of a hung disk within seconds, where it used to learn of it at the next list.

An older note said that the serving thread also reads texts from their files. It no longer does: a thread of their own reads them, and `a_text_whose_disk_hangs_blocks_no_thread_and_is_made_again` shows it.

**Test.** `reproductions/scripts/bad_folders.py`.

**Cost.** One `stat` a second.
