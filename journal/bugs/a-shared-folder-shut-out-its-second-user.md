# A shared state folder shut its second user out of the guards

**Found by** a tester, a model. It came with [private guards](any-user-could-read-the-guards.md), and was never released.

**How it showed.** A user who may write the folder through an ACL got "Permission denied" for `guards`, and had no path. So did a group's member, if the folder's owner wasn't one.

**Cause.** The files had mode 640, and a mode names only one user and one group.

**Fix.** Where the folder itself keeps strangers out, its files keep nobody out, as in 0.5. Otherwise they get an ACL that names the folder's writers. Each start renews that, so a folder can be shared later.

**Rejected.** To close the folder would need no ACL, but it may hold an `--out` that others read. `rustix` would take the client to 92 crates, where 90 are promised.

**Cost.** `lanternway-files` has two unsafe calls. Node has no such calls, so it runs `getfacl` and `setfacl`, only in a folder like 775. Without ACLs, or in Node without those tools, such a folder must be closed to others. So must one of 755 whose second user only reads, since nothing tells that user from a stranger. Each of the folder's writers can read the guards whatever the umask.

**Tests.** `those_with_whom_the_folder_is_shared_can_read_the_guards` and "lets those read its guards with whom the folder is shared". Both failed first.
The tester's script exits with 0. We also ran real users through eight ways of sharing, natively and in Node, with either user or release 0.5 first. In all 48 cases both could read the guards, and a third user couldn't.

**What a tester, a model, then noted.** The group of a 750 folder can read the guards again, as in 0.5, and a umask of 027 makes such a folder. That stays, since it is how a second user who only reads shares one.
