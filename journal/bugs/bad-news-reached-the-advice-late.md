# Bad news reached the advice on reboots late

A model found the first case by reading. A tester, a model, saw the second on real processes.

## How it showed

"Safe to reboot" stood for up to 40 s after a link broke. Peers also said it for 25 s after an authority had found that its disk refuses writes.

## Cause

An answer to a ping counted for four intervals. And a report waits behind the protocol's writes, so the one that told of a failed write never left.

## Fix

An answer counts for one interval and 3 s, which is 13 s at hourly periods. A link whose answers are held up for longer adds nothing to spare. A report that the authority can no longer vote also goes straight to the links. Good news still waits behind the writes, since that is what makes it evidence.

The cost is that a link or a peer that stalls for 3 s shows as unanswered meanwhile.

## Tests

`a_link_that_broke_seconds_ago_ends_the_leave_to_reboot` was expected to fail, and passes. `peers_hear_of_a_failed_write_though_the_protocol_waits_behind_it` failed first.

## What remains

[No advice knows of a break that comes with it or after it](../design/proofs-of-the-limits.md#advice-is-about-the-past). A link that is idle may also carry pings at once, and be too thin for votes. That shows once a vote has come late over it.
