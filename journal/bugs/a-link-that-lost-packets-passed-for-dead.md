# A link that lost packets passed for dead

**Found by** rerunning the script of a tester, a model, for [thin links](uploads-on-thin-links-cost-the-list.md), with three links of 0.25 Mbit/s and 2,000 uploads. The list came after 21.5 s in one run of two.

**Cause,** by reading. Origins wait for their third slowest live peer, and a link was dead after 2 s of silence. A full link drops packets, and TCP then pauses for longer than that. While any of the three paused, origins went at full speed.

**Fix.** A link counts as live for 20 s after it was last full at a small window. These are debug builds, on links shaped by the kernel.

| | Receipts before the cut | From the cut to the first list, s |
|---|---|---|
| Before | 1,698 and 1,090 | 21.5 and 6.9 |
| After | 408, 780 and 642 | 3.0, 6.4 and 5.3 |

**Test.** `a_link_stays_thin_only_if_it_queues_again_and_then_on_the_next_connection_too` demanded the fault, and now tests both sides of the new limit.
The lab's throttle can now lose packets, and `scenarios/throttled-with-losses.toml` uses that. In one run, before this fix, its four lists took 4.0 to 6.2 s.

**Cost.** Three peers that die just after their links were full slow receipts for 20 s, where it was 2 s.

**What remains.** Of 50 seeds of `thin-links` from 9300, one has a late first list, as it had before. Uploads of the network's first seconds fill five links of 100 kbit/s, and two views fail. The burst comes 4 s before the cut, when no link has yet carried enough to show its speed. Two fixes were tried, and neither was kept.
Remembering a link as thin after its first queue came too late, and the list was still late. Taking every link for thin until one period after a start made it punctual.
But then no origin would give a receipt in the 10 s before its first cut, or for half a period after a restart in an outage, however fast its links were.
`uploads_just_before_the_first_cut_on_thin_links_delay_no_period` is expected to fail.
