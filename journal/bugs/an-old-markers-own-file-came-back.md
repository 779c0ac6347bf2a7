# An old marker's own file came back, and a restore passed for a reboot

A model found it by reading the journal, where [two](a-prompt-copy-passed-for-a-reboot.md#what-remains) [entries](a-backup-onto-a-full-key-disk.md#fix) had left it open. It wasn't shown on processes.

## How it showed

An authority on a restored backup took itself for rebooted, and so forgot stamps without knowing. Either the backup was made of hard links, or it was written into a marker that the authority had been unable to remove.

## Cause

A marker names its own file, so that no copy passes. In both cases the old value was in that very file.

## Fix

When a value is replaced and its file still has a name, the file is emptied and gets an extended attribute. A file with that attribute counts as a copy.

I first thought of going by the change time, which a new link moves. But so does each `chown` by a package or a container runtime, and every reboot after one would count as a lost disk.

## Test

`a_hard_link_brings_back_no_old_value`, and the end of `no_old_value_stays_in_a_marker_of_another_owner_that_cannot_be_removed`.
Five tests then failed, since their rigs played a snapshot or a power cut with hard links. The rigs now undo the spoiling too, and assert what they did.

## Cost

Each marker takes one more `open` and `stat`, and one more sync after a backup by hard links. The marker in such a backup becomes empty.

## What remains

An authority that can change nothing in its key folder can't spoil the old marker. Nor does the attribute help on a file system that has none. Its `key folder` alert is raised in both cases.
