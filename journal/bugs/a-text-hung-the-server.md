# A text on a hung disk stopped the server

**Found by** a model that read the code. With `strace` holding each `pread` of an authority for 12 s, one request for `/v1/document` made a snapshot from memory wait 11 s.

**Cause.** Texts are kept in files with no name, and the thread that serves read them, under a lock that others take.

**Fix.** A thread of their own reads them, outside the lock. After 5 s in which no read ends, the reply is cut off and the text is discarded. While that thread hangs, new texts stay in memory, and the stall is reported.

**Cost.** One more thread for each archive, and two switches of thread for each part of a text.

**Test.** `a_text_whose_disk_hangs_blocks_no_thread_and_is_made_again`. It holds up the new thread, so it can't run on the old code. Only the trial with `strace` was seen to fail.

**What went wrong at first.** Time in the queue counted towards the 5 s. A tester, a model, had 80 readers on a disk of 100 ms a read, and all were cut off. `work_behind_a_long_queue_that_moves_is_not_given_up` failed before that was mended.
