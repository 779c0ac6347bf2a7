# A revocation must not divide the honest authorities

## The problem

In 0.1 a key counted for a batch unless a document *below the batch's height* had revoked it. A liar dated a batch three
documents ahead, put its own acceptance in the certificate, gave that to four authorities just after they voted, and revoked
its key in that round. The four had stamped it and had to name it; the others refused it; and it expired only by documents,
of which there were no more.

The simulator had missed it because its liars had no identity keys. Given them (`revoked-acceptance`), it failed `OnTime` in
4 of 4 seeds, by period 4. On real processes `scenarios/revoked-acceptance.toml` missed 7 of 9 periods; with the fix (`4c7acb7`,
`46ca26a`) it missed none.

## Options

| Option | Verdict |
|---|---|
| Drop a certificate from one's holdings when a revocation voids it | Publication goes on, but four honest stamps and two liars' are a receipt, which is then broken. Kept only as a net under the rule, for rival chains |
| Refuse batches dated ahead | Honest authorities are a document apart at every publication, so some lead is needed, and any lead is enough for the attack |
| Judge by when the certificate was first seen | Two authorities see it at different times. That is the bug |
| **A revoked key counts for batches up to its revocation's height plus 3, and nobody holds or stamps one more than 3 ahead** | Chosen (`4c7acb7`) |

The second and third were rejected on paper. The rule of 0.1 and the attack on it are both at `4ac524c`.

The `key` line has room for one revocation, and a second overwrote the first's height, which revived the first key. Delaying
the second until the first's batches had expired would have left a thief 15 documents. So earlier ones get `revoked` lines,
which go once every batch that they matter to has expired.

## The same kind, elsewhere

| Where | What went wrong | How it was found |
|---|---|---|
| Catching up | A restarted authority refused the certificate too, and so never finished catching up | The simulator, `keys` family, before the fix |
| Holding | A certificate far ahead pushes out older ones for the same relay, and may then be voided itself | Reading |
| Prepare, commit and view certificates | They were checked against the receiver's newest document. An honest authority that was one document behind could lock on a quorum that all others refused | Reading |
| A document that passes over the one with the revocation | Its signers counted the key; whoever had seen the other refused it for good | Reading |
| Releases | One signature by a revoked key made the receiver drop the rest of the message | Reading |

For the middle two the cure is to be strict in what one gathers and lenient in what one is shown: a gathered quorum is held only
against revocations that no later document can pass over. The price is that a thief counts as a liar for one more document.

My first guess was that a fork is at most one document deep, as a child needs four honest votes on its parent. That is wrong:
two chains can take turns for as long as liars hide each from half of the authorities. A document is safe only once the *very
next* period has a child of it. The model shows the difference (`ConfirmAfterGap`).

## What was taken before the document came

The rule says "never by when it was first seen", and the round broke it. A claim was checked once, on arrival. An authority
that was a document behind took a vote by a key which that document revoked, then learned of the document, and proposed the
vote. Its peers refused the proposal, and auditors the evidence. The invariant had been checked only on votes. Checked on
proposals and evidence too, it failed in 8 of the first 32 seeds of `operators`.

| Option | Verdict |
|---|---|
| Hold a proposal's votes only against final revocations | The document's evidence would still fail an audit, and a leader could use a revoked key for one more round |
| Mark the vote as bad when it is opened | A liar signs one vote with a revoked key for the followers and a good one for the leader, and no follower can ever merge it |
| **Forget a round's claims whose key a new document revokes, and drop a copy of a vote whose key its parent revokes** | Chosen (`6d6a009`) |

One case is left. Prepares or commits that were gathered two documents behind can't be forgotten, as the authority has acted on them.

## Keys that have expired

A key is judged by the period that it signs for, and for a stamp, a confirmation or a release the signer chooses that period.
So a key from an old backup, expired and never revoked, was as good as a third liar. With two liars it could confirm a
hand-over that had been replaced, or complete a receipt that only three honest authorities held. Found by reading.

Judging by the receiver's clock would bring back "when it was first seen". So a stamp's period is tied to its batch's, a
batch's to its height, and a confirmation or release is held against the newest document (`f4944d0`). The height falls
behind the period by one for each period without a document, so four keys that expired within that margin could still certify an upload.

## A thief's vote

A revocation travelled only in its owner's vote, and each authority keeps one vote a seat. Refusing a vote on an impossible
parent closes the hole that was reported, but a thief can as well announce a vote on the true parent first. So revocations are
passed on by themselves, and every vote carries them (`46ca26a`). With `stolen-key`, each of 10 documents now records both thefts. A thief
could also keep redialling and so displace the owner's link; a link now refuses a key that an earlier credential revoked.

## Serials

A serial from a clock that was a year ahead outranks a later revocation made into an empty folder. No rule that needs no
memory can order the two. So the commands use all the memory there is (the folder, a record beside the identity key, and a
document if given), and the authority, which sees both keys, raises an alert when a revocation has missed.
A revocation from a clock that is *behind* looks older than the key that it missed, so the authority also goes by the order in
which it saw the two. Refusing to revoke
without a document was rejected: it would fail the operator who has just lost the server and has no clock problem at all.
