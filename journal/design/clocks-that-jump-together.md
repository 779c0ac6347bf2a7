# Clocks that jump together

## The problem

Rounds open on a quorum's clocks, which holds back any few that are ahead. Six that step a day ahead together are a quorum. They
signed tomorrow's period, which outranks all of today's, and nothing was published after the correction. The simulator never had more than
three wrong clocks ahead. The real-process test sets system clocks with libfaketime, because the lab's clock fault
reaches only the protocol, and so can't show what the download server and the peer links do with a wrong time.

## Whom to believe after a jump

| Option | Verdict |
|---|---|
| Refuse a period far past the newest document | A long outage looks the same, and must end unaided |
| Three peers that say they didn't jump | A peer that restarted under the same bad time server knows of no jump. With two liars, one such restart would take everybody along |
| The same, but we track each peer's jumps against our own monotonic clock | A paused virtual machine sees all its peers jump, and would never recover |
| **A peer has jumped if it moved and says that its clock was set meanwhile** | Chosen (a936eb3). Each answer to a ping carries a number that changes at a start and at a confirmed jump |
| That, or any five peers, since the network runs on their time anyway | Built in d17527a, and removed in a936eb3 |

The first three were not built. The last row was a wrong guess: when five had rebooted on a wrong time, the other four would follow them, and nobody would be left to confirm the
correction. With it, 13 of 60 seeds of the `clocks` family missed a deadline. Removing it was right, but did not mend those seeds, in which nearly every
authority reboots on the wrong time.

If seven or more start on a wrong time, its correction is a jump of almost every clock, which nothing can tell from the fault. At first I had
the simulated operators restart them (123cbd6), which only hid that 0.1 recovered unaided and this didn't. But the two mistakes aren't alike: a
network that stays 10 s slow misses every deadline, and one that is a little fast breaks no promise. So for one period after a restart an authority
follows steps forward, up to a period in all (d95fcc6). With the first workload back, 13 of 60 seeds failed before that and none of 240 after.
Storing the jump was no alternative, since a machine that reboots at the step never sees it.

A larger or later correction takes the operator. A restart is the confirmation, since a new process has no other time to go by. A separate command would have
needed the clock's anchor in the journal, and would still not have covered a reboot.

The first version followed steps of up to one skew unasked, counted from the start or the last confirmation. The simulator's `clock-jumps` family broke it
(seed 69) with 50 steps of 1.2 s: each authority followed the first, which made it a witness for the others' second, and all nine ratcheted ahead. Now no other step is
followed unconfirmed, and a witness must disagree with the old time too (e282746). Honest clocks within a skew of each other then never move one another.

The monotonic clock is the one that counts time
suspended; otherwise a laptop's test network would wake with nine jumped clocks.

The rest of the process needs the same time: with the system's, a jumped authority judges its own list expired and its peers' keys too. A
clock handle through the archive, the server, the links and the prober would be forgotten by the next caller of `Timestamp::now`.
There is one system clock to a process, so the stand-in for it is process-wide too.

Release 0.3 reversed that. A mutable global in `format` contradicted "no I/O", and let one test's jump move every other test's
time. The fear of a forgotten handle has a cheaper answer: the clock is passed in, and Clippy refuses the system's in the two
crates that run inside an authority. It took three constructors.

## Led astray, and no way back

A witness is honest, but its clock needn't be right: a peer that was down while the others started, and then booted on the wrong
time, is never seen to jump. With two liars it can confirm a wrong time. When all clocks are then put right, every peer is seen
to jump, and the misled authority has no witnesses left. In `clocks` seed 100415 two stayed 30 s behind.

Following any five peers would also follow two liars and three that restarted a day ahead, and those six would sign the future.
So only a return to a time that the authority went by before takes any three peers (e5da56e). The other was not built.

## When it has happened anyway

| Option | Verdict |
|---|---|
| Delete the future documents everywhere | Any cache can replay them, and when their time comes the period gets a second document |
| Revoke the keys that signed them | The same for new clients, which know no revocation. A client that holds one never asks for anything older |
| A signed line in later documents | The stuck client would have to fetch and prefer an older document, which is the rollback that it exists to refuse |
| Move genesis | Another network: every signature covers it |
| **Void periods in the network file** | Chosen (3265c4e). One check in `Trust::verify` serves authorities, caches and clients |

The other four were not built. The cost is that stuck clients need a new file, and that void periods have no list when they come. To keep those clients few, a cache takes no
document that is far ahead of its own clock. Voiding digests in place of periods would avoid the gap, but clients with the old file
could then hold two documents for one period.

## The skew

A thirtieth of an hour is two minutes, and sitting out takes two skews, so a reboot that ended four minutes before the cut lost the round. Clocks are no
worse for the period being long, so the skew is now 10 s at most (3265c4e). A reboot after the cut still costs the whole round. Asking peers
whether it had voted doesn't help: its vote may have reached only liars.
