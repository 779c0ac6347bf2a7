# A backup that was copied back onto a full key disk passed for a reboot

Found by a model that tested the fixes on real processes.

## How it showed

Three key disks filled up. Both folders were backed up, an upload got a receipt, and the three rebooted with the backups copied back. The next document lacked the upload.

## Cause

[Without room, the marker was written in place](a-full-key-disk-froze-the-marker.md). It stayed the file that the backup named, and `cp` wrote the backup into it.

## Fix

No value goes into an old file. If a new one can't be made, the old one is removed, and the room that this leaves is tried at once. If that fails too there is no marker, so a reboot is a loss, while a restart still has its journal. The alert stays in both cases.

A marker that can't be removed is emptied. In a folder that takes no writes, a backup can still be written into that file.

The marker had also lost its mode 0600 when it became a draft, and has it again.

## Test

`a_backup_from_while_the_disk_was_full_is_known_for_a_copy`, which now reaches the fault through a draft that can't be made, and `only_its_owner_may_read_it`. `it_moves_on_where_no_new_file_can_be_made` demanded the write in place, and now demands that no old value stays.

## Cost

If even the freed room is refused, a reboot counts as a lost disk until there is room. At first only the next stamp or vote tried again, which a tester found. Now each turn of the disk's thread does, as `it_is_written_once_there_is_room_again` shows in part. `last-run` was left out of that at first, and `the_last_run_is_written_once_the_key_folder_has_room_again` shows it. While it is missing, a journal that missed a run is then exposed by the data folder, or by [that run's number](a-clone-kept-its-originals-number.md).
