# Without birth times, every second restore passed for a reboot

What remains is now [a limit](../design/proofs-of-the-limits.md#a-change-of-owner-without-birth-times).

Found by a model that tested the fixes on real processes.

## How it showed

On ext4 with inodes of 128 bytes, three authorities were restored with `cp -a`, and the next document lacked an upload that had a receipt.

## Cause

[The marker names its file](a-prompt-copy-passed-for-a-reboot.md) by inode and birth time. There it has no birth, and new markers take two inodes in turn.

## Fix

Where there is no birth, the file's change time must be within 2 s of the one that it names. On such a file system a change of mode, or a write that takes longer, makes a reboot count as a loss. That costs about 10 s, and among the last six it stops the list until a seventh returns or the operator says to go on.

The inode's generation would be exact, and needs an `ioctl` that not every file system has.

## Test

`without_births_a_later_file_with_the_same_inode_is_another`. The tester's script restores at once, so it passes only when that takes over 2 s. It did so for me, and for the next tester only with a pause of 3 s.

## What remains

A running authority now looks at its marker four times a second, and writes it anew if it has come to pass for a copy. It knows the true count, so that hides no restore.
That ends the cost of a change made while it runs. `one_that_comes_to_pass_for_a_copy_while_its_authority_runs_is_written_anew` tests it.

For a change between a stop and a reboot, I tried to excuse a later change time where the owner or mode has changed and the time of modification hasn't. But a marker after `chown`, and one that was put back with `cp -a` two writes later and then given to that owner, had the same inode, times, owner, mode and links. Only their generations differed.

## Generations

A model that audited the limits noted that the proof didn't cover that file system. Without a birth, the marker now names its generation, which the crate `name-to-handle-at` reads from the file's handle. That also exposes a restore within the 2 s. Other markers are written as before.

`without_births_a_marker_whose_owner_was_changed_is_no_copy` and `without_births_a_real_files_generation_tells_a_change_of_mode_from_a_restore` failed before. The cost is that dependency. A handle of another layout, or a generation of zero, counts as none, and the limit remains there.
