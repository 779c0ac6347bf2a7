# A full disk and a reboot counted as a lost disk

**Found by** a model that tested release 0.6 on real processes, with both folders on one small ext4.

**How it showed.** Three authorities were down, and the disk of a fourth filled up. After a reboot it had room again, but said that its folders were a copy, and waited for a sixth peer. No list came.

**Cause.** When no new marker could be made, the old one was [deleted](a-backup-onto-a-full-key-disk.md) and the stamp went out all the same. The block that this freed went to root's reserve, so the next start had no witness.
A start had the same mistake: if its first marker failed, it still wrote its run into the data, which the old marker then didn't know.

**Fix.** A marker is written like any other record. The old one stays, and nothing that the new one counts is let out until that is durable. So the old one vouches for all that was said, and no backup passes for more. The code that emptied, removed and retried markers is gone.

**Tests.** `the_old_value_stays_and_the_next_is_refused_until_there_is_room` and `a_start_whose_marker_cannot_be_written_leaves_the_data_as_the_old_marker_knows_it`. They replace the tests that demanded the deletion. The tester's script now gets its list.

**Cost.** An authority whose key folder alone is full counts as down until there is room, where it used to go on with an alert.
