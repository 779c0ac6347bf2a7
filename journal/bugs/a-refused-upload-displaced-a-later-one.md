# A refused upload displaced a later one

A model found this by reasoning, and a model then showed it in virtual time. It wasn't played on real processes.

## How it showed

Revision 5 got a certificate just as its origin was cut off, and its relay was told that it had failed. Fourteen documents later, another machine with the same key got a receipt for revision 2.
The origin returned, had revision 5 renewed, and the list showed that. Nobody lied. Anyone who had seen the refused descriptor could also post it again, for two hours.

## The cause

Authorities took revisions for the order of a relay's choices. That holds only on one machine.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Renew only what has a receipt | A holder never learns whether its stamp became part of one |
| Let the merge prefer the later date | A new merge version, a date in each entry, and an upload without a receipt from a fast clock would win for two hours |
| Refuse what is dated before a lower revision | A relay whose fast clock was corrected would be shut out for up to two hours |
| The same, but no date counts as later than its arrival | Chosen |

## The fix

An authority notes when each descriptor that it accepts or inherits was signed. It keeps that while the descriptor is listed or may yet be, and refuses a higher revision with an earlier date. An agent then signs anew.

My first version noted each stamped certificate too, which the argument doesn't need. It also believed its own clock's readings after that clock was corrected, and two tests of voiding caught that.

The tests are in `twin_revisions/earlier_choices.rs`. `only_a_higher_revision_or_a_later_batch_than_a_dropped_entrys_is_renewed` renewed an old revision 3 after a new revision 1, which is this fault. It now makes the same two requests in the other order.

## The cost

One record of about 60 bytes for each listed relay. An agent whose clock is slow must wait for it.

## What a tester then found

A model tested the fix on real processes.

- A relay whose clock went back was shut out until the clock had caught up. I had taken that for an acceptable cost. I had an agent that three authorities refused for a *lower* revision date its descriptor 119 minutes ahead. The next tester showed that such an upload, once it had failed, displaced a later receipt. A wait is better than that, so the fix was taken back, and [a later one](a-slow-clock-shut-its-relay-out.md) ended the wait.
- An authority that booted on a slow clock took its dates for a fast clock's, and erased them. It now changes only those in void periods.
- A date from a fast clock hid a later restatement of the same profile. That now counts.

## What remains

- Uploads that were accepted under release 0.5 have no date. Lost disks forgot the dates too, [until peers handed them on](lost-disks-forgot-dates.md).
- If the first machine's clock is ahead of the second's by more than the time between the two, the bytes are those of a later choice. No authority can tell.
