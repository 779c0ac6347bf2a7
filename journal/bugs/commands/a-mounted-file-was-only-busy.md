# A mounted file was only "busy"

## How it showed

`fetch` and `follow` delivered nothing to an `--out` that was one mounted file, and said "Device or resource busy".

## Cause

Every file is replaced by a rename, and a mount point can't be. In a container with a read-only root, the draft beside the file can't even be made.

## Options

- Writing in place would deliver, but a reader or a crash could meet half a list. An expired list couldn't be removed either.
- Chosen: refuse, and say to mount the folder. The advice is in `Draft`, through which every command and library replaces files.

## More of the kind

We ran an authority, a cache, `mirror`, `archive`, `follow` and `relay` as a user with no name, environment or temporary folder. Each folder was a volume of its own that belonged to root, with an unreadable `lost+found` and a parent that couldn't be listed. The cache's keys were read-only.

Only the authority failed: it synced the parent of each folder, and couldn't open it. It now skips a parent that it can't write, since it can't have made a name there.

Network file systems were not tried.

## Tests

`a_mounted_file_is_left_whole_and_the_error_says_to_mount_its_folder`, and `crates/lanternway/tests/network/volumes.rs`.
