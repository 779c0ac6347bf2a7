# Every signed list is final: a path not taken

Most special rules of the protocol have two causes. A signed document can be passed over, and voiding rolls history back. This design would remove both, and keep the PBFT round. It was modelled, then attacked, and **not built**.
It would end about six known issues, and make the worst round 22 s against a deadline of 15.

## The proposal

1. **Lock.** An authority that sees a decision stores the six commits and the body, and only then signs. It signs nothing for a period after voting in a later one.
2. **Vote.** A parent is always final. One that has a lock at the next height sends that as its vote.
3. **Merge.** If any vote is a lock, the merge is the document of the latest lock.
4. **Seal.** A document that is decided again in a later period gets *seals*, which sign its digest and that period. In its own period, its signature is its seal.
5. **Final.** Six seals of one period make it final. If it was stale, all vote on it at once, and a second agreement makes this period's list.
6. **Roster.** The parent alone fixes a round's committee, quorum, revoked keys and merge version.
7. **Losses.** A lost authority takes the latest lock of six peers that have finished the round of its loss. It asks six of each committee that began before the loss.
8. **Healing.** Beyond two liars, a valid document of a later period still wins.

Six seals include four honest locks, and any six later votes include one of those. So final documents form one chain, and committees need not overlap.
Hand-overs would become *orders* that a document enacts, with no confirmations, releases or pledges. Voiding would become a *reset*, approved by six operators, which names a higher era and a base document.
The estimate was 3,000 lines out and 1,000 in.

Textbook PBFT by height was rejected first. No cut would clear a prepared document, and one that was prepared on vouches may have two honest holders. If they lost their disks, the chain would stop for good.

## The model

[`chain_model.py`](one-chain/chain_model.py) has nine seats and two liars, and takes the round for a black box. It has no time, bodies, uploads or keys. [Its results](one-chain/model-results.txt):

| Case | Result |
|---|---|
| Five periods; four with three noticed losses | No fork, in 547,016 and 199,455 states |
| Three periods with a hand-over and one loss, or a change to 5 of 7 or 8 of 12 | No fork. With two losses the search didn't finish |
| Each of eight rules switched off | A fork. That is how the last sentence of rule 7 was found missing |
| One unnoticed snapshot beside two liars | A fork, and in a hand-over two lists for a period |

## The attacks

No fork was found in rules 1 to 5. These were found in the rest. *Model* means [`attacks.py`](one-chain/attacks.py), with [its results](one-chain/attacks-results.txt). *Run* means release 0.4's code. All else is reasoned.

| Fault | Repair |
|---|---|
| **Liars keep both bodies from two authorities, so two agreements take 11.1 + 3.4 + 2.6 + 1.1 + 3.4 + 0.8 = 22.4 s** by [the bound](proofs-of-the-limits.md#the-bound-on-a-round). The first guess was 4 s more than today. Even one agreement takes 15.3 to 16.3 s, since signing waits for the body | None found |
| A cache can't get a parent that has only seals, so nobody fetches ahead (run) | Sign a stale document for its own period, and publish it first |
| Four that lose their disks in a period without a list wait for each other for ever (model) | Count a lost peer that sits that round out |
| The marker doesn't count a lock, so an old data folder loses it unnoticed | Count it before signing, which is one more sync |
| Claims have no height, so a liar replays the first agreement's prepares in the second | Each claim signs its parent |
| Rules 6 and 8 revive revoked keys | Keep the reader's revocations, and the five pings |
| A hidden list of release 0.4 has no locks, and the upgrade can give two lists (model) | Never vote on a parent older than the last signed (model) |
| Liars complete an order that four approved and gave up | Keep ranks, and a majority of votes |
| With three bad seats, 5 of 7 has no quorum in 35 of 84 placements, and no order can undo that (model) | Enact only once a new quorum is ready. Liars can still stop a shrink |
| A member that returns after a shrink never finds six old members | A final document of the new committee ends that duty |
| A reset that was given up undoes final lists, one on a stale base gives two lists, and rival resets divide (model) | Take a reset only from one's own operator, and only if nothing past its base was signed (model). It then can't heal a fork |
| Six identity keys of a former committee approve the highest era, and capture today's clients | Never drop a known hand-over. A fork then needs a new network file |
| On a base that is dated ahead, stamps promise a far period, and true certificates count as expired | Roll back, as voiding does |

## The verdict

The repairs bring back most of what was to be deleted: ranks, readers' revocations and voiding. What is left weakens promise 2, and allows no way back.
Thirteen of the 19 known issues that the whole proposal would have ended needed none of this, but [one test for restores](../bugs/one-test-for-restores.md), [upgrades that go one way](../bugs/upgrades-go-one-way.md) and small fixes.

It is worth another look only if the committee's size must change. Format 2 could then stay until that change (run). Build the repaired rules 1 to 8 first, keep releases and voiding, and go on only if every case in `lab/sim/tests/bound.rs` is still on time.
