# A mounted file was only "busy"

A model found this. The fix under "More of the kind" comes from commit a8558542.

## How it showed

`fetch` and `follow` delivered nothing to an `--out` that was one mounted file, and said "Device or resource busy".

## Cause

Every file is replaced by a rename, and a mount point can't be. In a container with a read-only root, the draft beside the file can't even be made.

## Options

- To refuse, and say to mount the folder, was tried first. It delivers nothing.
- Chosen: a mount point is written in place, under its own `flock`, and emptied when its list expires. The lock is taken before the look at the file, so a paused client can't set it back.

The cost falls only on such a file. A reader that takes no lock can meet a write under way, and a kill can leave part of a list. No call replaces a mount point's content at once.

## More of the kind

We ran an authority, a cache, `mirror`, `archive`, `follow` and `relay` as a user with no name, environment or temporary folder. Each folder was a volume of its own that belonged to root, with an unreadable `lost+found` and a parent that couldn't be listed. The cache's keys were read-only.

Only the authority failed: it synced the parent of each folder, and couldn't open it. It now skips a parent that it can't write, since it can't have made a name there.

Network file systems were not tried.

## Tests

`a_mounted_file_gets_the_list_even_in_a_read_only_folder`, and `crates/lanternway/tests/network/volumes.rs`.
