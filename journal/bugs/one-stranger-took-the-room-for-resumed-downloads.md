# One stranger took the room for resumed downloads

A model found it by reading. Updates to lists that are out of use are built on request, within a quarter of the time and 128 MiB. Both went to whoever came first, so one address could keep them used up, and slow clients then began again in each period.

**Fix.** A wide range gets more of either only while it holds no more than is free. One range can then take half, and *n* leave one part in *n* + 1. A fixed quota for each range would need a guess at the number of strangers, and would hold back a lone client at an idle cache. The burst of time is doubled, so that one range has what all had before. The lasting share is the same.

**What remains.** Once that last part is less than a build, the next client is refused. With builds of 0.2 s, strangers in 16 ranges leave time and those in 100 don't. Longer builds need fewer, and whoever can forge datagrams has any number of ranges.

**Tests.** `strangers_in_a_few_ranges_leave_time_for_a_client` and `a_stranger_who_reads_no_replies_leaves_room_for_a_client`. `strangers_in_a_hundred_ranges_leave_time_for_a_client` is expected to fail.
