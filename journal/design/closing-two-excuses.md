# Two cases that promise 2 excused, and merge orders

## A hand-over that is still spreading at its cut

A member that has released a period is out of the old committee. If the others have voted in it by then, neither committee has six.
In 0.2 a member followed any peer's release until it voted, so a liar could show its own to one member just before the cut.

| Option | Verdict |
|---|---|
| A longer notice | A liar picks the last moment of any single limit |
| Allow a release until the member has committed | It moves the same race to the commit |
| Let the old committee decide "hand over now" by agreement | Right without any timing, but two agreements with three bad leaders each miss the deadline |
| Releases carry their locks into the new committee, as in Vertical Paxos | Right without any timing. But the new committee may then have to decide a document that the old one signs, which changes the safety argument |
| **Each release held buys one more step of time, as in Dolev and Strong's broadcast** | Chosen (8d14b8d) |

Only the last was built. It changes when a member pledges and nothing else, so safety is argued as before. The model already allows a pledge at
any time, and needed no change. There are four steps and not three, because an honest member that is cut off can be used as a third liar.
They take 10 s, and six need to be connected for only 6 s before a cut. So the old committee votes 4 s late while a hand-over is overdue.

With the excuse removed, 822 runs of the families `handovers`, `replacements` and `operators` passed. No liar in them aims a
release at the last moment, so the evidence for the rule itself is its argument and its test of each step. One case is left: a member that pledged
while it was cut off, and returns within three skews of the cut, counts as down for that round.

## An authority two documents behind

It could count a key that a final document had revoked, commit on those prepares, and then have every request of its own refused.
It can't forget the prepares, because its commit may have helped to decide the round. So it now commits only once six votes are on its document
or an older one. Four honest authorities voted on any final document, and never vote on an older one, so none newer can be final.

A sibling needed only one document's lag. A liar could show it six commits or six requests with such a key, and it would repeat those in place of
its own messages. Those can safely be forgotten, and now are.

## Merge orders

Six approvals may be four honest ones, so an order up needs eight. An order down goes only to the version used before, which the document had to
record. A fourth word on the `merge-plan` line would have made 0.2's clients refuse the document, so it has a line of its own, which they carry (3b29c8a).
Version 2's code was not kept: it can't run on the new votes, and all operators restart together.
