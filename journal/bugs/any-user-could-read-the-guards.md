# Any user of the machine could read the guards

**Found by** a tester, a model, as a lead.

**How it showed.** With the usual umask, `guards`, `guard-addresses` and `guard-pins` had mode 644. A set of guards names its user for months.

**Cause.** They were made like any other file.

**Fix.** Only those who may write the folder can read them, from a draft's first instant. A start narrows the files of earlier releases. Node has the same rule, since its host makes the files.

**Rejected.** Plain 600 would shut out the second user of a shared folder. A private folder would leave existing ones as they are.

**Cost.** A user who can only read the folder no longer gets its guards. Two users who share one through its group must both be members. An old file whose owner isn't the folder's stays readable until it is next written.

**Tests.** `only_those_who_may_write_the_folder_can_read_the_guards`, and "lets only those read its guards who may write their folder". Both failed first.

**What a tester, a model, then found.** A user who may write the folder through an ACL, with no default ACL, is refused the guards. By its mode such a folder looks like one that a umask of 002 has made, and neither Node nor Rust's standard library reads ACLs. Sparing it would leave the guards readable in all of those. So the break stayed at first, and [was mended later](a-shared-folder-shut-out-its-second-user.md).
