# Two hosts could run one folder on NFS

A model found this by reading. Authorities, caches and relays' agents locked their folder itself, and Linux keeps such a lock on NFS to its own host. Two hosts that mounted one authority's folders could both start, and sign twice.

Each now also locks the empty file `.in-use` in the folder, which it opens for writing. NFS passes that lock on to its server.

| Option | Verdict |
|---|---|
| Only the file | Release 0.5.1 knows only the folder's lock, so an upgrade could run beside it |
| The file only where `statfs` says NFS | It leaves out other shared file systems, and no test would reach it |
| Refusing to start without the file | A full or read-only disk would stop a server |
| Both locks, and the folder's alone if the file can't be made or opened | Chosen |

A process that can only read the file takes a shared lock, which is all that NFS gives it.

**No NFS server was used.** `another_host_and_an_earlier_release_each_exclude_it_and_are_excluded` holds each lock by itself on a local disk. That the file's lock reaches other hosts is taken from the manual of `flock(2)`.
It doesn't on a mount with `nolock` or `local_lock`, and a host of release 0.5.1 still excludes no other host. A clone of hard links shares the file, so it can't run beside its original.
