# Six mutants had outlived their seeds

`prove.py mutants` had not been run whole since the work on release 0.6 began. All 72 took 1.4 core-hours, of which builds were a fifth. The simulator caught 65. Seven were given up after 3 to 9 core-minutes each. One of those, `newcomer-does-not-wait`, only needed its seed 116.

The other six may still have failed on some later seed, but a catch that rare guards nothing.

| Mutant | Why | Change | Now caught by |
|---|---|---|---|
| `creeping-clocks-confirm` | Clocks crept by 1.2 s each second, and peers are asked every 5 s, so no peer ever seemed near the new time (reasoned) | One seed in 16 creeps by 1.5 s every 6 s | `VotesInTime`, `clock-jumps` 15 |
| `peers-clocks-only` | A later guard still used its own clock. Without that too, it passed 200 seeds, since the round had ended before the wiped authority could vote again (reasoned) | The mutant breaks the rule where it begins, and one seed in 32 keeps the round open | `NoContradiction`, `clocks` 16 |
| `sign-after-later-vote` | The authority came back wiped, and was lost until its peers had left the earlier round (reasoned) | In one seed of 32 it keeps its disk, and a slow peer stays in that round | `SignsInTurn`, `clocks` 17 |
| `ignore-caches` | One that is lost waits for the fallbacks anyway (reasoned) | In one seed of 32, one that has never had a document restarts beside slow caches | `CatchesUp`, `restarts` 48 |
| `revocation-voids-batches` | A trace showed the holders renewing the void certificate at once | A script leaves no quorum for that before the next cut | `ReceiptHonoured`, `revoked-acceptance` |
| `revoked-claims-stay` | The tally also refuses a vote whose parent revokes its key. The mutant passed 360 scripts that were made for it | It drops both checks | `VotesAreAccepted`, `revoked-vote` |

Each time a later rule had come to back up the earlier one in the cases that were drawn. For the last no case was found in which the rule stands alone, so only the tests of single rules guard it. Four of those fail without it.

## Two late lists on the way

A mutant's failure counts only if the unedited code passes that seed. Two didn't, both from before these changes. Neither is fixed, and each has a test that is expected to fail.

- In `clocks` 200, one of the last six reboots on a clock that is a day ahead, and so can't fix its first round. It restarts 2 s before a cut, counts from that start, and sits the round out.
- In `restarts` 47, all nine lose their disks, and five restart just after a cut, before they have caught up. They had fixed their first round, but fix it anew, and sit this one out.

## Before release 0.7

The simulator caught all 83, of which ten are new, for the rules of peer version 8. Many were tried first on the seed that had last caught them. `lock-not-journaled` had outlived its seeds, and now has the script `restarted-leader`. The latest catches were `confirm-on-naming` at seed 75, `pledge-ignored` at 102, and `newcomer-does-not-wait` at 116.
