# A hand-over can be replaced until a document names it

## The problem

In 0.1 each authority pledged and released a hand-over as soon as it saw one. One approved for a date three years off then
blocked every other. Simply releasing the replacement too is unsafe: liars keep both sets of releases, and two committees
start. The model shows it in 9 steps (`ReleaseOnApproval`; the rule is that of 05360cc).

## When to release

| Option | Verdict |
|---|---|
| When a document names it | Safe, if each releases only one. But that document can be hidden and passed over by one that names the replacement. Three honest authorities then leave for one, four for the other, and no committee has a quorum again (`ConfirmOnNaming`, 8 steps) |
| When that document has a child | The same, a little later: two chains can take turns (`ConfirmAfterGap`, 15 steps) |
| On six votes for a child in the very next period | Small enough to pass on as a proof, but an authority votes again when it learns of a newer parent, so a rival may have six too. On paper |
| On a child in the very next period | The naming is then final. But the child itself may be passed over, so a few would pledge, and the rest never learn why. On paper |
| **Confirm on that child, follow three confirmations, release on six** | Chosen (`46ca26a`). Whoever pledges knows that four honest authorities will bring the others along |

The first two exist only as variants of the model (f289310).

The last step is Bracha's reliable broadcast. A confirmation takes nobody out of the old committee, so if lost disks ever defeat
finality, the hand-over stalls and publication doesn't. The cost is notice: a hand-over starts with the third document after it
is installed at the earliest, where 0.1 needed one.

The model finds no fault in 865,842 states at 3 of 4 over four periods, nor in 24.8 million at 6 of 9 over three. Its first
form kept releases and lost disks as states of their own, and didn't finish in ten minutes; a release follows from the
confirmations, and with lost disks it is enough to let any document settle anything.

## Which is later

| Option | Verdict |
|---|---|
| The earlier start wins | Needs no new field, but nothing could be put off or withdrawn |
| A number in the hand-over's terms | Changes the `handover` line, every verifier, and the stored form in pledges and archives |
| **A rank, signed beside it** | Chosen (`46ca26a`); the other two were not built. Only operators and gossip need it. A hand-over from 0.1 has rank 0 |

The drafter chooses the rank, so a liar could have had the highest approved for a distant hand-over, and blocked every other
again. `approve` refuses a rank more than 1,000 years ahead of its clock. A fixed ceiling would only move the problem to that number.

Votes carry no rank. It takes a majority of them to name a hand-over, so liars can't bring a replaced one back when its date comes.

A pledge stored by 0.1 may have been released, so it counts as a confirmation and is never replaced.

## Spacing

An upload's certificate outlives two hand-overs, and up to 15 documents. Keeping hand-overs eight documents apart would make
the first limit never bind, and would hold up a second emergency for eight hours. It isn't needed: a hand-over now waits for a
final document of the epoch that it ends, so an upload is in a final document before its certificate lapses. The simulator's
`handovers` family makes up to three in a row, and checks every receipt.
