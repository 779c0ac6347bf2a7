# A revision is the authorities' time

## The problem

The merge lists a key's highest revision. Up to release 0.5.1 that was a counter, which each machine kept alone and which began again after a drop.
So a higher revision wasn't always a later one, and authorities repaired the order from private memory of what they had accepted and of when each relay had signed.
Every lost disk and hand-over had to carry that memory, and five mechanisms did so: choices, their recollection, inheritance, heirs and seconding.

Each had been added for a hole in the one before ([1](../bugs/lost-disks-forgot-acceptances.md), [2](../bugs/a-refused-upload-displaced-a-later-one.md), [3](../bugs/lost-disks-forgot-dates.md)), and holes remained.
Nine tests were expected to fail for them. Two more faults were found by reading, and both failed on 0.5.1 in virtual time:

- With no liar, right clocks and one authority cut off, a refused upload listed a relay again after its acknowledged farewell.
- After a snapshot beside two liars, a late upload undid a later acknowledged farewell.

Three of the old failures were called proven limits. Each proof assumed that an agent knows only its own clock. But authorities already told it theirs, under their signatures.

## The options

A random model played one key, three machines and two liars, with no messages, probes or floods. Each cell counts the runs of 2,000 in which an upload was displaced / revived / lost.

| Rules | The promised faults | Wrong relay clocks | Voidings | All, with snapshots |
|---|---|---|---|---|
| Counters, with the memory of 0.5.1 | 0/83/0 | 8/63/1 | 21/62/2 | 68/50/19 |
| A recent list as the anchor of a counter | 122/15/0 | 103/16/0 | 88/9/0 | 118/10/0 |
| The authorities' time | 0/0/0 | 0/0/0 | 0/0/0 | 0/0/12 |
| That, and a list that remembers who left | 0/0/0 | 0/0/0 | 0/0/0 | 0/0/0 |

An anchor orders nothing within one period, and stands still in an outage, which is just when uploads are refused.
Two more were rejected by reasoning alone. A total order of digests lets the refused twin win half of the time. Naming the predecessor's digest is exact, but needs all the memory of twins.

We took the last row. It gives up one thing: two commands from different folders that overlap, or follow a kill within a skew and a second, may win in either order, where right clocks used to order them.

## What an authority still compares

The plan was one comparison with the list. That is too little, in two ways.

**Stamps must bar.** A command that gets a receipt ends at once, and the next may be told a time that is a skew earlier. If that one got a receipt too, the earlier command would win.
So an authority refuses what isn't above every other descriptor that it has stamped. That needs no new memory: four honest stampers leave no quorum, and a lost authority takes its stamps back anyway.

**Acceptances still bar, for the budgets' sake.** We meant to drop that, and read the pricing first. An upload is priced against those that wait, as their successor.
If a lower revision could be accepted afterwards, a key could have a cheap copy of its entry accepted, then pay for one change below it, and get the change back for the cheap price.
This was reasoned, and not run. So the rule stays, with no promise behind it: nothing hands it on, and no sync waits for it.
A late upload is exempt, twins included. Liars could otherwise show a refused rival to three authorities for ever. Twins can therefore both wait, so each now holds its own room. They used to share one place.

Both are the same comparison, in `Revisions::place`, against the highest of what the list and the authority know.

## What went

| | Before | After |
|---|---|---|
| Lines of the product in this change | 1,770 deleted | 441 added, of which 119 serve only release 0.5.1 |
| Kinds of message that an authority begins | 4 for order | None. It answers three of 0.5.1's |
| Kinds of record for order and signatures | 6 | 1 |
| Syncs in a row that a receipt waits for | 4 | 2, counted from the code and pinned in `slow_disks`, not timed |
| Waits after a recovery | For acceptances, and minutes for dates | None |

A crash can now forget the charges of its last unsynced moment. A lost disk could always forget more.

## The upgrade

Release 0.5.1 accepts nothing after a loss until peers have seconded it, and refuses some uploads until six have given their dates.
We could have kept enough memory to answer truthfully. But its protection of shared counters needs *every* honest authority to keep that memory through losses, so a truthful answer from some would promise nothing.
An upgraded authority therefore seconds everything and says that it lacks no date. All of that is in `uploads/previous_release`.

An old agent that has its key alone writes each counter to its folder before it sends it, so we took its counters to be in order without help.
That was wrong in one case, which we found by reading that agent after the deletion. A second `--leave` restates the listed farewell, even if a return without a receipt came between, and relies on a 409 from whoever accepted the return.
In virtual time, one lost disk and a certificate that liars had kept then undid the acknowledged farewell. A restated farewell now gets a 409 that names the present time, so the agent signs above all its counters.

That doesn't help while six authorities of 0.5.1 are left, since they acknowledge the restatement alone. One of them that has lost its disk must learn of the return from its peers,
so an upgraded one hands on what it has accepted after all. It already stores those signatures. The test checks its answers, and no authority of 0.5.1 ran against them.
Two cases remain until the fourth upgrade, both beside two liars and both only reasoned. An upgraded acceptor may have lost the signature too, or liars may gather the upgraded ones' acceptances after the loss.
Ending those takes inheritance and seconding, which is the memory that we deleted. Refusing a counter above a listed farewell doesn't work, since the old agent restates that farewell after a timed return too.
A test later showed the loss, and [seconding came back](../bugs/upgraded-acceptors-undid-a-second-farewell.md) for lists below version 7.

One that shares a key, or is restored from a backup, loses the old protection as authorities upgrade, and must be upgraded with them.

A second thing leaned on counters. Waiting uploads shared the arrears for one policy only if their revisions were consecutive, so three timed ones paid for five newcomers in place of two. It is now enough that none waits between them.

## Evidence

- **Real processes.** Four of nine authorities were upgraded from 0.5.1, each with an unlisted receipt. Agents of both releases, ten minutes slow, got receipts from just six authorities after a lost disk on either side, and after a hand-over to either release.
  With the answers to 0.5.1 switched off, the case of its lost disk failed: no upload found a quorum, and it still waited for dates. No late upload was in hand in those runs.
- **The simulator.** Twelve seeds of `shared-keys` pass. Eleven of them fail if what waits at an authority bars nothing, and eight if the `left` lines and the floor bar nothing. Both edits are now mutants.
