# Upgraded acceptors could undo a second farewell

## The problem

An agent of release 0.5.1 leaves a second time by restating its listed farewell, even if a return without a receipt came between. Four honest authorities of that release acknowledge this unless one of them knows of the return.
[Timed revisions](../design/a-revision-is-the-time.md) deleted the machinery that kept it known, and the loss that followed during an upgrade had only been reasoned.

A test of nine authorities on merge version 6 showed it. Liars have one authority accept the return, and wait until it has lost its disk and caught up. They then gather acceptances from three upgraded ones.
That made a certificate for a return which none of the four others had on its disk. Those four are this code standing in for 0.5.1, so the test judges only what they store. That they would then acknowledge the farewell was read from that release.

Release 0.5.1 doesn't lose this by itself. One of the three has helped the lost one, and signs only once five peers say that they have the same upload.

## The options

| Option | Verdict |
|---|---|
| Refuse returns, or hold only those back | The return may be accepted before the first farewell is listed, or with a timed revision. An acceptor can't tell it from any other upload |
| Never count as a peer that has handed everything on | Safe by reasoning, and it deletes code. But from the third upgrade on, a lost authority of 0.5.1 would accept nothing for 15 documents, so one lost disk beside three that are down would stop receipts |
| Restore inheritance and seconding whole | About 450 lines |
| Restore seconding while the list is below version 7, and stay silent after a loss of one's own | Chosen |

Staying silent replaces inheritance. A lost authority of 0.5.1 goes on once six peers have handed on all. Four of those are honest, so one is among any four honest acceptors, and it has forgotten nothing.
The price comes only after two losses within 15 documents during an upgrade, while a second and a third peer are down or have had such a loss too. The one of 0.5.1 then counts as down for receipts.

Below version 7 an acceptance again waits for a sync and counts as a promise, as it did in 0.5.1. From version 7 it waits for nothing.
The tests are in `order/farewells.rs`, and each fails without the change. Real authorities of 0.5.1 give receipts beside these in `test_mixed_uploads.py`, with no liar.
