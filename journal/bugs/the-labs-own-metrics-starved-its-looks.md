# The lab's own reading of metrics starved its looks

`ports_that_are_too_thin_for_a_text_are_still_judged` failed every time once authorities had begun to count the list and their peers' keys. The history lacked what six of them served in the first period.

The first guess was a change to how a crowded server treats closed connections. `strace` on one authority showed something else. The observer read `/metrics`, which now had 30 kB, through a port of 12 kB/s.
Metrics go ahead of heads for clients, so its next `HEAD` waited 2.6 s, which was past the next cut.

The observer reads metrics only for the times of a round's steps, and now leaves them out where a port is slow. The scenario and the checker are unchanged.
