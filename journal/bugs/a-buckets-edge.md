# A bucket's edge told a mirror the period held

A model found this. The fix and any figures come from commit a8558542, and `a_bucket_stays_together_while_lists_are_withheld` shows the bug.

A client reckoned its bucket anew for each request. In period 100, the holders of 97 and 98 both asked for a reach of 3. If the mirror gave them nothing, one asked for 6 in period 101, and the other still for 3. An outage showed an honest mirror the same.

| Option | Verdict |
|---|---|
| Buckets whose edges are multiples of powers of two, which only ever merge | It needs no state. But they are not the caches' buckets, so whoever sees both learns more, and every other period a lag of 2 is alone |
| Ask as a new client after one failure | It needs state too, and each broken connection costs a snapshot |
| **Keep the oldest period of the first bucket, and reckon from that** | All of a bucket move on together. Some take the next longer file sooner |

The record lasts only while the program runs.
