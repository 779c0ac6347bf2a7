# A full key disk froze the marker, and an old data folder went unnoticed

Found by a model that tested the fixes on real processes.

## How it showed

Stamps went on while the key folder's disk was full. A backup of `data_dir` from that time then passed at a reboot, and a receipt was broken.

## Cause

The marker used to be written in place. [Making each a new file](a-prompt-copy-passed-for-a-reboot.md) needs room.

## Fix

If no new file can be made, the old one is written in place, and the alert stays. My first form named the change time of the write before, so without birth times the marker was its own copy. The next tester found that. My second set the file's time first, which only its owner may do, and the tester after that found it. It is now written twice.

A backup of both folders still passes if it is copied back before the marker has had room again, since that is then the same file. `a_backup_from_while_the_disk_was_full_is_known_for_a_copy` is expected to fail. Removing the marker when it has no room would make every such reboot a loss, and was not tried.

## Test

`it_moves_on_where_no_new_file_can_be_made`. The tester's script passes.
