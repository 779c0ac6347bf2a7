# Two damaged files of an archive were lost for good

**Found by** models, by reading the journal and the code.

**How it showed.** Two damaged files in one group of 64 cost their lists or votes. Old votes that were fetched late waited for 63 more files before they had any parity. A list that was deleted from an old shelf stayed missing until that shelf's turn.

**Cause.** An exclusive or makes up for one loss. The last group waited as long as its shelf grew, whatever its files' age. A start noticed only damage, and not absence.

**Fix.** Each group also gets a file with two Reed-Solomon shards. A group waits only while all its files are of the newest 36 lists, and a shelf that has got an older file is checked in the next period. A start checks each shelf that lacks a list.

**Test.** `any_two_files_of_a_group_come_back_together`, `old_votes_that_come_late_get_parity_at_the_next_scrub` and `a_start_makes_again_a_list_that_was_deleted_from_an_old_shelf`.

**Cost.** A dependency, and by calculation 200 MB more a year on 2.5 GB. The old parity files stay, since they cover the loss of a member together with the recovery file. Three losses in a group still need a backup.
