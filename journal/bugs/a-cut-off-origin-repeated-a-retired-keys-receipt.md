# An origin that was cut off repeated a retired key's receipt

Found by a model that recorded clients' requests under faults, on real processes.

## How it showed

A relay got a receipt from one authority, which was then cut off. The others listed the key's retirement. The first descriptor, sent to that authority again, got 200 and the old receipt.

## Cause

An origin keeps its receipts for two documents, so that a replay costs no batch. It checked a repeat only against its own list and stamps. One that is cut off gets no document, so it went on for as long as that lasted. So did one that was connected, and had missed only the retirement's certificate.

The old receipt was still true, since a retirement supersedes every descriptor. But its sender took the key to be in use.

## Fix

Before an upload shares an earlier one's receipt or batch, the origin asks its peers whether the key is retired (`uploads/repeats.rs`). It goes on once five say that it isn't. With the origin they are six, and so include one of the four honest stampers of any retirement that had a receipt. If three say that it is, the answer is 410. Otherwise it is 503 after 10 s.

## What was not built

- **Repeating only while five peers answer pings.** A ping says nothing of a retirement that isn't listed yet, and its answer may be from before the cut.
- **A new batch for each repeat.** Anyone could then draw signatures and writes from all nine, by replaying descriptors.

## Test

`an_origin_that_is_cut_off_repeats_no_receipt_of_a_key_that_is_now_retired`, and the others in `repeats.rs`.

## Cost

A repeat takes one round trip to five peers, and gets no receipt without them. There are two more peer messages. An origin asks about at most 128 uploads each 50 ms, in the order in which they came, so a flood of replays can delay another sender's repeat by 6.4 s. First uploads don't wait for that.
