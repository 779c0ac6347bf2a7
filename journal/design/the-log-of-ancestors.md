# Each list commits to its ancestors

## The problem

`parent` lines link the lists, but showing that a list of a year ago is an ancestor takes all 8,760 texts. Witnesses and other
transparency tools want the head of an RFC 6962 tree. The merge may read only its parent and the votes.

## The choice

`log SIZE HASH` is that head, and the annex has the frontier. [The format](../../docs/formats/document.md#the-log) has each case. The line costs a delta about 54 B, by count; [the parts line](the-parts-line.md) has the measurement of both.
The frontier has a line for each node, so an annex's delta carries one new line, where a single line would be sent whole: about 300 B after a year.

| Code for the tree | Why not |
|---|---|
| `tlog_tiles` 0.2 | It brings `url`, `serde_json` and second copies of `sha2` and `thiserror` into the crate that every app links. It still suits whatever writes tiles |
| `ct-merkle` 0.3 | It is light, but it keeps every leaf, and can't go on from a frontier |

So `merkle.rs` is ours. `ct-merkle` judges it in the tests: 70 logs, and every key proof of trees with up to 34 leaves.

## Breaks

- **Passed over.** Such a document is nobody's ancestor on the chain that lasts, so it is no leaf. A checkpoint may be signed only for a document whose parent is of the period just before, since all its leaves are then final.
- **A voiding.** The log goes on from the last true document. Beginning anew would have lost the commitment to all earlier history, and the `voided` lines come by votes, at no fixed height. Checkpoints of void documents then contradict the log, so a checkpoint's origin must change with the network file's void periods.
- **Back to version 4 and up.** Version 4 must stay what 0.4 computes, so it drops the frontier, and a new log begins with the last document of version 4. `height` − `SIZE` is the same for all documents of one log, and belongs in the origin too.
- **A broken frontier** takes a quorum's fault. A merge that failed on it would stop the network for good, so a new log begins, and the audit names the document.

The first two follow from the log being a function of the parent alone, and were only reasoned. The last two have tests.

## What failed

I first put the frontier after the annex's `sanctioned` lines. Those are found by bisection over all further lines, so a dropped relay came back without its sanction, and two tests of sanctions failed.
The frontier now comes first.
