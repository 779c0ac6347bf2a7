# Unread replies held up an archive's short downloads

**Found by** a model, [on a running archive](unread-replies-stopped-all-queries.md).

**How it showed.** Strangers in 60 ranges who read nothing held up every download, for 120 s at a time.

**Cause.** A download kept its place in a lane until it was sent, to bound memory. The limit on connections already does that for a short one.

**Fix.** A download frees its place once it is made, and only one of over 768 KiB needs another until it is sent. Deltas and the usual votes are shorter than that.

**Test.** `many_ranges_that_read_no_replies_keep_nobody_waiting`.

**Cost.** A long download that has to wait is made twice, and may wait for 20 s in all.

[Long replies were mended later](unread-replies-held-up-long-ones.md), and that replaced this fix.
