# The checks excused more than the promises do

Found by a model that reviewed the project's records.

## How it showed

Release 0.3 passed all its checks with about 160 bugs in it. In one soak 4,118 of 22,418 receipts were excused and never looked at again. Four reboots before a cut lost a period, and the checker said "not due".

## Cause

When a run failed at a limit of the design, the check was given that limit, with a margin. The margins then hid other faults, and stayed after the faults were fixed.

## Fix

There is now one rule for time. Six honest authorities that have been *able* since some moment of a round all serve its document a round's length later. From the cut that is the deadline.
The simulator looks each second, and the checker at the end of each fault and loss.

| Excuse | Now |
|---|---|
| Six had to be well and connected from three skews before the cut | From the cut |
| Six that connected later owed only the next cut, and in the simulator only with 21 s left | They have a round's length |
| The search over many periods gave them 35 s, and skipped the next round | The same, and it judges that round |
| A leaver or a newcomer wasn't one of the six | The seat counts while both are connected, and otherwise the one whose committee is in force. The newcomer is enough once six have had three skews to release the seat |
| Waiting for a slow fallback counted as down | Only if none of the six has a document |
| A lost authority had until the end of a round to catch up | It is checked each second: 11 s beside all eight or as a newcomer, and 10 s more beside six |
| A receipt was excused if its holders were ever all lost | Only if no document that lists it was left either. It is still followed, and counted if it is broken |
| A refusal as `TooOften`, and any refusal of a crowd's relay | Only a crowd's, for its budget, for want of room, or for want of six acceptances. As before, a relay is owed nothing once it has stopped or sent a later revision |
| Scripts had 64 ranges, and no partitions or hand-overs | They have 256, and the search draws both |
| A crash on a full disk | Fails |
| A client's file from after a run's last period | Is judged, unless the lab saw neither it nor its source's |

## What stays, and why no design could do without it

| Excuse | Proof |
|---|---|
| One that started without its journal within a skew and a grace of the cut, by the fastest honest clock, sits that round out | [It may have voted in it](reboots-before-the-cut-lost-a-period.md#what-cant-be-fixed-while-a-whole-disk-may-come-back-old). The checker adds half a second, as a start is recorded before the process runs, but allows three skews at most |
| One that is lost waits for six peers, or all eight | [Five can't do](three-lost-disks-undid-final-documents.md#fix), and [a dead leaver is a lost disk](a-newcomer-whose-leaver-is-dead.md). The simulator fails a loss that its plan doesn't bear out |
| Six with no document wait for the fallbacks | They can't tell a slow fallback with the only copy from an empty one, and [going on restarts the list](a-silent-fallback-is-not-an-empty-one.md) |
| A seat doesn't count once an honest member has left for its newcomer, if that isn't connected | The member must keep its pledge, or two committees could act in one period. The others can't tell it from four that have left |
| A receipt whose four or more honest holders are lost at once | The others need never have seen the upload, so no copy is left. More than three are then down |
| Six that connect after five views have failed have half a round's length more for each five. The checker, whose periods are short, gives them until the next cut after four | Views must grow, or six on slow links would never finish. Four honest authorities can't tell two such peers from liars who fail view after view. The earlier limits at a round's end still hold |
| Six that connect with less than a round's length left | A round can take nearly all of that, with three bad leaders. The next round is then owed in full |
| A crowd's relay is refused as `Budget`, `Full` or `NoQuorum` | Six must accept an upload, and each chooses for itself which of a crowd its budget and its room take. All of an honest operator's must still be listed within 24 periods |
| A full disk counts as down | A vote that isn't stored before it is sent can be contradicted after a crash, which makes a third liar |
| A clock past the skew, a link with over 250 ms added, or one under 256 bytes an entry, counts as down. A client's wait is judged only on loopback | For any design, some delay is too long for a deadline. Each of these limits is beyond what [the bound](../design/proofs-of-the-limits.md#the-bound-on-a-round) assumes |
| A liar is one for the whole run | It runs the liars' program from the start, and its accomplice has its keys |

Two things in the review's list were no excuses. A script's document is owed 120 s after its cut only where the deadline is later. And an honest origin has three skews after a start or a heal before it owes receipts, which the promises don't ask for at all.

## Test

`a_receipt_that_no_disk_outlives_is_excused_and_counted_as_broken` in the simulator, and both sides of each limit in `checker/tests/test_checks.py`.
The stricter rule showed [one more late round](two-that-return-make-the-worst-round-late.md). A seed also shows that [receipts stop after four gaps](no-receipts-after-four-gaps.md), which is not excused.

## Wrong guesses

I first timed a newcomer's wait from when it called itself lost, which it does from its first start. Every hand-over failed. Its peers answer only once it is seated.

I also gave every late six the same 15 s. The search over many periods then found 16.7 s, in seed 310010, where liars had helped four honest authorities through the short views.

A model that read the change found four rules looser than before. Each now keeps its old limit beside the new one.

| Looser | Now |
|---|---|
| The search over many periods timed a round from the last catch-up of any host, so a slow one left it unjudged | It counts from the sixth, and from 21 s after the heal at the latest. A round that heals within 25 s of its cut is owed in any case |
| At short periods the checker's allowances for sitting out came to 3.25 skews | They stop at three |
| The checker judged only the first six to come together in a round | It judges each |
| The simulator asked nothing of a newcomer whose leaver was down | It owes the document once six must have released the seat |

The check on catching up also failed a leaver that stayed lost after a document had seated its newcomer (`everything --first 3700014`). It had had six peers for under a second. Only a member must catch up.

A soak found its twin (`handovers --first 12100025`). A lost member had five peers and another seat's leaver, whose newcomer had been seated within the 21 s and was cut off. It was right to wait, since that newcomer may have stamped with it. A peer now counts only if it still has its seat (`one_that_is_lost_need_not_count_another_seats_leaver`).
