# A lock that didn't work went unnoticed

**Found by** models that read release 0.6. No NFS server was used, then or for the fix.

**How it would show.** Two hosts run one authority from shared folders, and sign twice. That took any of three things: `.in-use` couldn't be opened for writing, the mount kept locks to its own host, or NFS had taken the lock from a host that was cut off.

**Cause.** [The lock](two-hosts-shared-a-folder.md) was taken once, as well as could be, and never looked at again.

**Fix.** An authority takes a `Lease` on its key folder and its data folder.

- It refuses to start if it can't open the file for writing, unless the disk is full. Then it writes nothing until it has the lock.
- It refuses mounts whose options are known to keep locks or writes to one host.
- Each run writes a random name into the file, and reads it back before and after each write of records, and each second. If another name is there, it exits. Every vote, stamp and signature waits for such a write.

| Option | Verdict |
|---|---|
| Only the mount's options | It misses a lock that is taken away, and FUSE, which doesn't say |
| Allowing only known file systems | It refuses those of clusters, whose locks work, and misses a host that exports the folder |
| Writing to the file before each signature, for NFS to report a lost lock | It costs a sync, and shows nothing where locks were never shared |
| A new file for each run, known by its inode | NFS caches names for longer than contents, and sshfs invents its inodes |
| A name in the file | Chosen, with the first |

**Tests.** Those in `crates/files/src/lease.rs`, which give up the locks by hand, and `nothing_is_written_once_another_host_has_taken_a_folder`.

**Cost.** Four opens and reads for each write of records or of a marker. A read-only key folder is refused, and removing `.in-use` stops the authority.
Where locks don't work, two hosts can still write at once for the length of one write. That can damage the data, which is then a lost disk, but the earlier host lets nothing out for it. Caches and relays keep the plain lock, since they sign for no seat.
