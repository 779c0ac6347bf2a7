# A full key disk froze the marker, and an old data folder went unnoticed

Found by a model that tested the fixes on real processes.

## How it showed

Stamps went on while the key folder's disk was full. A backup of `data_dir` from that time then passed at a reboot, and a receipt was broken.

## Cause

The marker used to be written in place. [Making each a new file](a-prompt-copy-passed-for-a-reboot.md) needs room.

## Fix

If no new file can be made, the old one is written in place, and the alert stays. A backup of both folders that is made and copied back in that state still passes, since the marker is then the same file.

## Test

`it_moves_on_where_no_new_file_can_be_made`. The tester's script passes.
