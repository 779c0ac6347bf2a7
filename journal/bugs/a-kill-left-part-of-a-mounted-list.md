# A kill left part of a list in a mounted file

**Found by** the model that [made such a file work](a-mounted-file-was-only-busy.md).

**How it showed.** The file had a list's header and its first relays. A reader that checks no signatures could take that for the list.

**Cause.** A mount point can only be written in place, and Linux ends a killed program's write between two pages.

**What can't be done.** [No order of calls](../design/proofs-of-the-limits.md#a-kill-while-a-mounted-file-is-written) leaves the file whole or empty. A helper process would outlive a kill of the client, but not that of its container, which is where such files are.

**Fix of the harm.** The first byte is written last. A part so begins with a zero byte, and the next `fetch` or `follow` empties it, even without a network. There is no sync between the two writes, since a plain stop would then often fall between them. So this says nothing of a power cut.

**Tests.** `what_a_kill_leaves_in_a_mounted_file_does_not_begin_as_a_list_and_goes_at_the_next_run` failed first. `a_kill_leaves_a_mounted_file_whole_or_empty` is expected to fail. Both cut the write with a limit on the file's size, and then kill the real program.
