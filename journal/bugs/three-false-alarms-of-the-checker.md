# Three false alarms of the checker

Found by the models that ran the project's checks. The fixes and the runs below come from a8558542.

## A late vote after a lost disk

The checker took any vote in a period [for a sign that its owner had caught up by the cut](the-checker-misjudges-a-late-vote-after-a-loss.md). A check from outside met it again: an old disk beside three that were down voted 4.6 s after the cut, once one of them was back.

| Option | Verdict |
|---|---|
| Ignore votes, and go by the faults alone | An authority that had plainly caught up, as a newcomer often has, would excuse its round |
| Let a vote end the loss when it is cast | Chosen. Within two skews of the cut the deadline holds, since the bound on a round leaves room for that. A later vote starts the time of `recovery` |

The loss still ends by itself once the authority has had its peers, so voting late excuses nothing. The false verdict of `caches` had the same cause.
The last was missing `in-use` events from authorities that rightly answered 503. Those are now expected only of one that has voted since its start.

With seed 70107, `long-absence.toml` and `forgotten-document.toml` now pass. The record from outside failed before, and passes when it is judged again.

## A list that is served after the next cut

The observer [waited a twelfth of a period longer](two-false-alarms-on-a-healed-round.md#the-observer), but a pause or a liar can make a list any amount later. It is always waiting for the next document that a node gets, so it now records that one, whatever its period.
`served-after-the-next-cut.toml` failed promise 4 with the longer wait, and passes now.

## 31 seats

The checker tried every quorum, and 21 of 31 has 44 million. It now takes a broken link, and tries leaving out each of its ends. That is at most 1,024 tries for each authority, and one if no link is broken. A test compares the two ways on 200 random networks of nine.

A run of 31 real authorities then got its verdicts. They shared four cores, and one of its three lists was truly late.
