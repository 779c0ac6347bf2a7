# A download that began just before the top kept nothing

**Found by** a model that tested release 0.6.

At 100 kbit/s, four clients that began 0.3 s before the top, and were killed after 215 of 235 kB, all fetched the whole list again. Sources that were asked after the top described the next list. That did two things.

1. They counted against the first source. They now abstain, as in a resumed download, if its update is to the period that the client's clock asked for (`servers_that_have_moved_on_to_the_next_list_do_not_undo_a_start`).
2. That alone changed nothing on real sockets. A trace showed that the next list's snapshot was begun too, and that the two shared the line, each in scattered blocks. It now waits while the first fills the link (`a_snapshot_that_is_begun_just_before_the_top_goes_on_after_a_kill`).

The four clients then fetched 61 to 119 kB after the kill.

**Cost.** Where honest servers are one list ahead of the client's clock, a liar that is asked first can delay that list by up to 30 s. A start may then be kept on one server's word, as when no other answers. It shows only its quarter, and goes when another server describes that period.
