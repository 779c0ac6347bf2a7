# Unread replies held up an archive's long ones

**Found by** a model, [on a running archive](unread-replies-held-up-short-downloads.md).

**How it showed.** Strangers in about 60 ranges who read nothing kept everyone from replies of over 768 KiB, such as a list's text, for 120 s at a time.

**Cause.** Memory was bounded by 32 places, and a reply kept its place until it had been read.

| Option | Verdict |
|---|---|
| Free the places | 512 connections could each hold a whole reply |
| Take a place from the slowest reader | It cuts off honest readers on thin lines |
| Write unread replies to the disk | Strangers could fill the disk that the history needs |
| Drop an unread reply, and make it again if its reader comes back (chosen) | Nobody waits for a reader, and none is cut off |

Only the last was built.

**Fix.** A long reply is sent in parts of 768 KiB, and 32 are kept whole. Any other is made again in its asker's turn, and compared by its digest. That costs the archive no more than a new request would. Lanes now bound only the work, so two kinds of place are gone.

On real processes, 200 connections from 100 ranges asked for a list of 9.5 MB and read nothing. An honest asker got 503 after 10 s before, and the list in 0.06 s after. The archive's memory was 437 MB before, and 612 MB after, in one run of each.

**Tests.** `many_ranges_that_read_no_replies_keep_nobody_waiting`, `a_slow_reader_among_them_gets_its_whole_reply` and `a_reply_that_has_changed_when_it_is_made_again_is_broken_off`.

**Cost.** Each long reply is hashed and copied once, and each connection may hold a part, as it could a short reply.

**The fix let one address do that.** At first the reply that was read longest ago gave way, and a model showed that 40 idle connections of one host broke off a slow reader's table. Now the range that holds the most gives way (`one_range_that_reads_no_replies_breaks_off_no_table`).

**Strangers in 32 ranges still could,** since a reply was made again from the newest list. Now each remembers what it was made from: a table of relays and `/v1/next` their list, and the totals their last period. The index can't go back, and holding its old pages would let strangers make its file grow. So a long answer to a query is kept compressed, which takes less than a part. The tests are `many_ranges_that_read_no_replies_break_off_no_table` and `totals_and_the_newest_list_are_made_again_as_they_were`. A reply can still be broken off if its files fail, or if a lost list comes back into its totals.
