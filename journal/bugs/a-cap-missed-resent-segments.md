# A cap missed the segments that TCP sent again

Release 0.6 listed this as a known issue.

**How it showed.** On a lossy link, or to a reader who acknowledged nothing, a cache sent more than it counted.

**Cause.** It counted its own writes.

**Fix.** A capped cache asks `TCP_INFO` for the repeats at each read, write and close of a connection that it serves. Each counts as a full segment, and so does what is unacknowledged at the close. Packets that never reach the program still can't be counted.

**Test.** `a_reply_that_the_kernel_sends_again_is_counted_again`.

**Cost.** One more system call for each read and write, only with a cap. Its time was not measured.

**Why the rest has no fix.** A cache that has spent its cap closes its port, and can do no more. A flood still crosses the provider's meter, and the kernel still answers it, as it would if the program had exited. So even a perfect count would keep no allowance, and only a firewall before that meter can. `packets_that_never_reach_the_program_are_counted` is expected to fail.
