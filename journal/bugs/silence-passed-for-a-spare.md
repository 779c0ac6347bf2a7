# Silence passed for a spare authority

A model that tested the unchanged programs as real processes found it.

## How it showed

With two authorities down, `/health` and `status` called a reboot safe beside a seventh that was of no use. In two cases the reboot stopped the list.

| The seventh | Why it counted |
|---|---|
| Its disk hung | It answered pings, and a missing report passed for health |
| It couldn't run the merge version | It still voted |
| Its key was revoked, and no list said so yet | Monitoring went by lists, and the round by what it had heard |

## Cause

Monitoring counted a peer unless it knew of a fault, and had its own idea of a revoked key.

## Fix

A peer is spare only on a recent report that it can vote. That report now uses the round's own test of a key. The protocol also tells monitoring of each revocation that it has heard, and a peer's last vote must offer the merge version. Those two checks don't rest on the peer's word, since it may run an earlier release.

The cost is caution: a peer of release 0.4 is never spare, and one that has replaced a revoked key is none until it has signed a list.

To demand that a report names the newest list was considered and not built. It would raise a warning for a second after each publication.

## What remains

A link that broke seconds ago still counts, until its answers are overdue. Any advice is older than the fault that it must know of, so a shorter wait only narrows this. A link that passes pings and is too slow for votes shows only in the next round.

## Tests

`crates/authority/src/monitoring/tests/reboots.rs`. One test there plays the simulator's events into the real monitoring, does each reboot that is called safe, and demands the next list. `a_link_that_broke_seconds_ago_ends_the_leave_to_reboot` is expected to fail.
