# Three lost disks lost receipts and undid final documents

Found by a model that tested the cluster under load, on real processes.

## How it showed

Three authorities were cut off while six stamped and published. They came back just as three of the six lost their disks, and the other three were killed. The wiped ones caught up from each other and from those that lagged, and voted. In one run 429 listed uploads vanished. Nobody lied.

## Cause

Any five answers ended catching up, and an authority with an empty disk answered like any other. Receipts and finality both count on four honest memories, and nothing told a restart from a loss.

## Fix

An authority now finds out that it is *lost*, says so in its answers, and takes everything from six peers that aren't, or from all eight. [The protocol](../design/the-protocols-rules.md#lost-authorities) has the rules.

Five peers can't do. Let X have lost its disk, and let X, A, B, C, L and M talk while three others are silent. If all six are honest, promise 2 demands a document. If L and M lie, and stamped with X and the silent three, promise 3 forbids it. X, A, B and C see the same in both cases. So time gives way.

[`lost-disks/model.py`](../design/lost-disks/model.py) searches every order of losses for one upload and two documents. It shows that each smaller rule is needed: the wait of 10 s, the expiry of lost peers' answers, and counting a leaver only once. [Seven stamps](../design/lost-disks/seven-stamps.md) was the other design.

## Test

`lost_disks.rs` and `memory.rs` in `crates/protocol/tests/protocol`, and `nodes_with_old_and_empty_disks_catch_up` on processes.

## Cost

One lost disk with three down stops the list until one returns, or an operator runs `go-on`. A lost authority is down for 10 s unless all nine are up. The marker takes a second sync for each commit with a stamp or a vote. The trial left it unsynced, which would have missed a power cut followed by a restore from the last half minute.

Tests that demanded a list from a lost authority with five peers now demand that it waits, and that it publishes once a sixth returns.

## What remains

- Both folders could go back to after the authority's last vote, with a reboot. [A backup is now noticed, and a snapshot can't be](a-restored-backup-passed-for-a-reboot.md). Seven stamps would outlast that, and give no receipt with three down.
- A lying origin could gather its stamps slowly. [That has its own fix](a-lying-origin-gathered-stamps-across-a-loss.md).

## Wrong guesses

The trial took the last voted round from a record of its own. Release 0.3 doesn't keep that record up, so after going back and forward all nine would have thought themselves lost. It is now derived from the record that both releases write.
