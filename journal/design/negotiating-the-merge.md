# Negotiating the merge's version

## The problem

In 0.1 the merge version was a constant. With only that constant changed, a rolling upgrade stopped publication at four
upgraded: neither five nor four is a quorum. Status named nobody.

## Options

| Option | Outcome |
|---|---|
| Tor's rule: the highest method that two thirds of the voters list | Not built. Two false claims and one failure leave three who can merge. The leader also picks the voters here, so a lying one could flip the version each period |
| Move when all nine list it, from the same document | Not built. The version would depend on which votes were merged, so a round with eight votes would fall back, and the list would alternate between two sets of rules |
| Move when all nine list it, recorded for the next document, with a signed order as the way round (42f4ec8) | Kept |

## What the first sketch missed

- **An order down undoes itself.** All nine still list the faulty version, so the next document moves up again. The document
  therefore records the highest version ever used, and only a higher one is taken up unasked.
- **An order is a signed thing that a liar can keep.** It needs both a rank (the period that it was drafted for, recorded once
  carried out) and an end, or one that was approved and then thought better of stays a weapon for ever.
- **An authority that lacks the version must not ask for a new view at once,** as it does for a wrong proposal. Three requests
  pull everyone along, so three stragglers would have kept the six others from ever finishing. It waits for the timeout instead.
- **An order for a version that too few can run** would spoil every proposal that included its vote. Honest authorities carry
  only orders that they can run, and a leader leaves out votes whose order it can't.

## Cost

After a move with two false offers, the liars can't lead, so a period whose first two leaders they are takes three views. In
`scenarios/upgrade-liars.toml` (6 s periods) those periods were decided in view 2, with 0.9 s of the 1.5 s margin left.

## Evidence from 0.1

Keeping merge version 1 only so that old evidence could be recomputed would have meant keeping the old vote format and entry
rules too. `audit merge` instead checks the signatures of such evidence and that it is the set the document names, and says
that it did not repeat the merge (a9a0d17). The parent must be of version 1 as well, or a later document could name
version 1 to escape the audit.
