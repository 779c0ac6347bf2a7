# Uploads on thin links cost the list

A model that tested the unchanged programs found two cases, on links shaped by the kernel. The simulator had [a third](copies-kept-thin-links-behind.md#what-remains).
Origins went at the pace of their fifth best link, so the three slowest peers fell behind, and a round that needed one waited for it. They also gave way to a round only while they saw a queue, and redialled on each lost packet.

Origins now [wait for their third slowest live peer too](../design/the-protocols-rules.md#full-links), and remember thin links for a period. These are the seconds from the cut to the list, from one run each. The deadline is 15 s.

| | Before | First try | Now |
|---|---|---|---|
| Three links of 0.5 Mbit/s, 3,000 uploads and a crash | 28 to 33 | 15.7 | 1.4 |
| Five links of 120 kbit/s and 7.5 uploads a second | Up to 43, or never | 5.2 and 19.6 | 4.0 and 4.5 |

The first try heeded a slow peer only once its link had proved thin, and didn't wait for its queue to empty. The changes weren't measured one by one.
In the simulator all twelve seeds of `thin-links` from 9300 pass, where four failed.

Receipts pay for it. In the first case 797 uploads had one before the cut, and beside thin links no batch starts in the 10 s before a cut.
The tests are `peers_outside_the_quorum_slow_uploads_down_but_can_not_stop_them`, those after it, and `a_burst_that_meets_idle_thin_links_at_the_cut_delays_no_period`. The slower redial has no test of its own.

One or two thin links are still overlooked, since liars could otherwise slow every receipt. `two_thin_links_are_kept_level` is expected to fail.
