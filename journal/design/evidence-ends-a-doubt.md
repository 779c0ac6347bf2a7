# Evidence ends a doubt, and a timer never does

A model that attacked the limits of release 0.6 found three faults of one kind. An authority was unsure of something, and a timer turned that into a verdict: [five answers were enough](../bugs/a-snapshot-ignored-holders-that-returned.md) after a grace, [a missing list was a lost disk](../bugs/a-late-list-became-a-lost-disk.md) after 30 s, and a reboot cost the round whatever peers knew.

## After a reboot

One catch-up runs until six have answered, and makes the authority ready at five. A record in the journal carries the doubt through restarts.

| Choice | Why |
|---|---|
| It asks again after 10 s, as one that is lost | A peer could answer first, and then complete a receipt that has the forgotten stamp. That question makes it hold its stamps back |
| It takes a share from each peer before each cut | A lost authority takes everything, but counts as down meanwhile. This one votes, so a liar that never finished could make each of its votes too long to spread |
| It also asks for the listed uploads that it lacks | A snapshot may have lost some that have since become final, and a voiding would make them owed again |
| It rests during a round | Its vote is cast, and the links are the round's |
| A late answer's vote of its own seat is ignored | It has voted since, and six answers give it all that being lost would |

## Without its list

The authority counts as lost while its newest list is older than the last that it voted on, and begins its catch-up anew when one comes. Six peers also end the doubt, as they end any loss.
Restoring its uploads only once the list has come was considered. It would then answer others without them, and all eight answers are no longer enough if one of those hides its stamps.

## Rejoining a round: refuted

The proposal was to let a rebooted authority in, from the second view, if its disk hadn't entered the round and six peers said that they had neither prepared nor asked for a view. `lab/model/src/rejoining.rs` has it, at 6 of 9 with two liars.

| Answers | Do rebooted peers count? | Snapshots | Result |
|---|---|---|---|
| 5 | No | 1 | Two documents, in 18 steps |
| 6 | No | 2 | Safe in 1,544,576 states |
| 6 | Yes | 1 | Safe in 405,882 states |
| 6 | Yes | 2 | Two documents, in 19 steps |
| 8 | Yes | 3 | Safe in 4,011,319 states |
| 8 | Yes | 4 | Two documents, in 23 steps |

The counter-example for six answers has honest X, Y, A, B, C, D and E.

1. C, D and E are cut off. X, Y, A, B and the liars prepare a document, and can decide it.
2. X and Y come back on snapshots from before the round, and A and B are cut off.
3. Y, C, D, E and the liars tell X that nothing has happened. X, C, D, E and the liars prepare another document.

For eight answers, A and B go back too, and all nine are connected. That is just what the tester's case looks like, in which four boot a second after the cut. So no rule makes a list there without making two in the other run. Today promise 1 outlasts any number of snapshots, and it stays so.

Counting only peers that haven't rebooted is safe by a count: six of those include four honest ones, and any decision has three honest authorities beside the asker. It wasn't built. Six such peers make the list themselves, so it would help only if one of them failed in the next moments.
It would also cost a peer version, and a snapshot's second vote would be proof against an honest authority.
