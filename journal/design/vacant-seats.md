# Vacant seats

## The problem

The number of seats is fixed at founding, and few networks begin with nine operators. Resizing would need new versions of the document, the delta, the merge, the peer protocol and the store, and two committees of different sizes can share only liars. Founding with all the seats does nearly as well, but a seat with a made-up key had costs:

- `status` warned about it for ever.
- No receipt was given before genesis, five lost disks waited for `go-on`, and the merge version rose only by an order of eight. With two such seats it could never rise.
- Every round waited two graces for it, and no share of uploads was given back early.
- Nobody could tell that its maker had thrown the key away.

## The key

| Option | Verdict |
|---|---|
| A new field in the network file | Release 0.5.1 refuses unknown fields, and a `handover` line has no room for one |
| All zeros | It has small order, and recorded approvals follow ZIP 215, so anybody could write its approval |
| A hash that is a curve point | Nobody knows its secret, but that must be recomputed to be seen |
| **A text that is no curve point** | Chosen. Every release refuses every signature under it, and base64 decodes it to words |

Release 0.5.1 dials the seat. A name under `.invalid` would send lookups to a resolver, whose false answer a server would then treat as an authority's address. An address for documentation would cost each agent a timeout. The broadcast address fails at once, on the host itself.
A vacant founder also gets a sealing key that is a hash. Without one, old clients would ask that address in plain text, and any later holder of the seat too.

## Each rule that waits for all

No threshold changes. A rule may leave out a vacant seat only if its reason is "every member that exists".

| Rule | Its reason | With a vacant seat |
|---|---|---|
| A stamp before genesis needs all peers | Any six may make the first list, so each honest voter must hold the upload | The voters are among the members, so all members do |
| A lost authority goes on once all eight have answered | Nobody is left to ask | The same after all members. A leaver whose seat was vacated can't be asked, and counts as a lost disk |
| The merge version rises on nine offers | The move stops no honest member | The same on all members' offers. Eight offers with two lies leave six, as do nine offers and one seat that is down |
| An order up needs eight approvals | Six honest members can run it | Eight, or all members if they are fewer, which is the row above |
| Grace for the ninth vote and signature; an early refund of a share | More may come; a peer may still have to fetch | Nothing comes from it, and it fetches nothing |
| Seven votes clear a relay's hits | Only liars can still want a sanction | Unchanged. It only keeps a record longer |

Two traps are in the merge. Release 0.5.1 merges the same votes and waits for nine, so vacancies are left out only for version 7 and later: all members offer that only once no honest one runs 0.5.1. Its [audits remain](../bugs/a-vacancy-changed-merge-version-6.md), so that move is made at once.
And the parent doesn't show whether the hand-over that it names has started, so a seat that is about to be filled counts as held. Otherwise a newcomer with an older release would be shut out as it came.

A vacant leader still costs its view. Skipping it would change the leaders' order, on which two releases must agree. Leaving the view at once would lose the first view's wait for more votes, and so leave honest votes out.

The limit on vacant seats is only in the commands. In the check of a hand-over it would make the two releases disagree on which are valid.

## What was tried

`lab/sim/tests/vacancies.rs` plays other families' faults beside a vacant seat, and passed 40 seeds of each of four families, with `SEEDS=40`. `crates/protocol/tests/protocol/vacancies.rs` has both sides of the first two rules.
On real processes, eight authorities of 0.5.1 founded a network with a vacant seat, beside a cache, agents and clients of that release. They were upgraded one at a time with no period missed, and the list moved to version 7 by itself.
