# A lying origin gathered its stamps across a lost disk

Found by a model that reviewed the design for lost disks, in [its search](../design/lost-disks/model.py).

## How it showed

A lying origin has X stamp an upload, and nobody else. X loses its disk, and catches up from six peers that hold nothing yet. Then the origin has A, B and C stamp. With the two liars' stamps that is a receipt with three honest holders. X, the three others and the liars make a document without the upload.

## Cause

A lost authority waits 10 s, since an honest origin acknowledges no batch later. A liar keeps to no deadline, and a batch can be stamped for six periods.

## Fix

X's six peers include one of A, B and C. Each peer that answers a lost authority stores the open round, and so does the lost one once it has caught up. For any batch that could have been accepted by then, it stores the certificate as before and holds its stamp back. It asks its peers, and signs only if five say within 10 s that they have stored it too (`uploads/backing.rs`).

Take any receipt, with its four honest stampers.

- If one held its stamp back, four honest authorities had the upload within 10 s of each other. That is all that an honest origin's receipt shows.
- If none did, take the first of the four that catches up without the upload after a loss. One of its six peers is another of the four. If that one stamped before it answered, it named the upload. If it stamped afterwards, it held its stamp back. So there is no such first.

Receipts, stamps and stored certificates keep their bytes, so agents of 0.3 notice nothing. The search doesn't have this rule, and still shows the fault.

## Test

`stamps_that_a_lying_origin_gathers_across_a_lost_disk_make_no_receipt` and those after it, in `lost_disks.rs`.

`a_stamp_from_just_before_a_loss_breaks_no_receipt` used to get a receipt from six that were never connected at once. It now gets none, and its other assertion stands.

## Cost

For the rest of that round and about four more periods, a receipt takes one more round trip, and its six stampers must reach each other as well as the origin. A liar can claim a loss at any time, and so make that last.

## What was not built

- **A stamp that names its stamper's number.** Relays know no numbers, and agents of 0.3 would refuse the stamp.
- **A batch that names the losses that its origin knows of.** A liar could show a new loss to some authorities each second, and they would stamp for nobody.
- **A signed time in each batch.** The header has no room that 0.3 would carry, and a receipt would rest on clocks.
- **Holding every stamp back.** It needs no record, and would slow every receipt for a fault that is rare.

The first fix's journal said that X would have to stay away for six periods. That holds only if X alone must act.
