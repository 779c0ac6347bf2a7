# Votes that name descriptors

## The problem

In 0.2 a vote named certificates. A certificate was a whole batch, of which the acceptances covered only some slots, and a liar's own
acceptance chose which. So one liar could give each peer its own certificates for the same 732 honest uploads, each padded to 131 kB. Every
honest vote then named 94 MB that nobody else held. `scenarios/padded-certificates.toml` missed 4 of 4 periods, also after the liar was dead.

Three things were wrong. Bytes were kept that no signature covered. One upload had any number of names. And nothing limited how much
one authority could come to know alone.

## The first two

A vote now names a descriptor by its digest, and any certificate that is good on the vote's parent proves it (`f251fd3`). A certificate keeps its
form, so 0.2's stored ones and its evidence open, but a slot may be empty, and the relay's own signature is cut off.

| Choice | Other options, and why not |
|---|---|
| Cut the relay's signature off | Checking it again doubles the largest cost of an upload. A liar could also have stored a junk one under 0.2, and the vote that named it would then be refused for good |
| Names of 32 bytes | With 16, a relay needs 2^64 tries for two descriptors of one name, and honest authorities then merge different lists. A position in the parent and a revision would take 3 bytes, but two descriptors of one revision can both be certified if an acceptor restarts |
| A request names a descriptor and the oldest date that will do | By digest alone, a liar answers an authority that lost its disk with a certificate that is about to expire, and its stamp is then not honoured. By certificate, it fetches an upload once from each peer |
| Expiry is checked with the vote, not in the merge | Two authorities may hold certificates of different ages for one descriptor |

The scenario now meets every deadline, with six signatures 1.1 s after the cut on a busy machine.

## The third: spreading

Real descriptors are still a weapon. One of 2 kB, alone in a batch of 64 digests, takes 5.5 kB to prove. So 300 of them are more than a leader
can send to its followers in one view at 10 Mbit/s. A liar has two ways to place them:

1. Have one honest authority stamp them. Its vote must then name them.
2. Show them only to the next leader, and name them in its own vote.

Telling peers what one has stamped, and stamping only what can spread before the cut, answers the first. I had thought that it answered both.
It doesn't: to a leader, a liar that tells only that leader looks just like an honest authority that told everyone. These options were weighed on paper:

| Option | Verdict |
|---|---|
| The leader takes the six votes that name the least which no other names | The first attack makes honest votes look like that, and the liar's may then be as large |
| Followers say which votes they have completed | Six honest ones vouch for an honest vote, and four with the two liars for the liar's |
| Stamp only once five others have told of the upload | Sound, and a third of the worst traffic. But every receipt waits half a round trip more |
| Tell on everything, charged to the batch's origin | A liar fills that origin's share at the leader first, so that honest votes are heavy again |
| **Tell on, once, what a peer says that it stamped, within that peer's share** | Chosen. What the leader has told of, its followers have |

The price is the worst case. If an origin's share is ρ bytes a second, two liars place 14ρ at seven honest authorities directly and 28ρ by telling.
For that to fit 10 Mbit/s, ρ is 24 kB/s at 8,000 relays. That is about 100 uploads a second, and one origin could do 10,000. So an upload gives its share back
once every peer has told of it. Liars can only withhold that, which leaves the share as the constants set it.

A first draft stamped the excess at once, for the next period, and gave the whole of that period's share just after the cut. A liar could then have
filled the links during the round. So a stamp waits instead, and the share stays at its least until the document is out.

## What the first version missed

- The shares bound bytes a second, but a vote can't be sent before the cut. In the simulator a thousand ranges that posted newcomers made each honest vote
  2.4 MB long, and six votes took 11 s. So newcomers have a limit for each cut (`a5b2fb7`). The founding has none.
- A certificate whose uploads were all stamped was queued unchecked, to save work when relays upload to all nine. If a document dropped them while it waited, a forged
  one was stored. A second reader found that (`cffe8db`).

## Keys that have expired

A batch's period had to be at most 6 below its height. But the height falls behind the period by one for each missed period, so the window for an
expired key grew for ever. My first plan was a line in the document with the number of periods missed some documents back. That isn't needed. A stamped upload is
in the first document from its stamp's period on, so its certificate need only be good on parents from before that. It now expires 12 periods before the
*parent's* period. An outage doesn't move that, so nothing stamped is lost in one. The cost falls on an upload that is already listed late through lost disks:
it now has 12 periods, where it had 12 documents.

## Memory

A listed upload was kept for 12 documents, parsed and sealed. It now goes once a final document lists it, and is kept only sealed, with about 150 bytes of index.
