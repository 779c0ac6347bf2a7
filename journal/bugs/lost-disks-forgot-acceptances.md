# Lost disks forgot acceptances

Two models found this independently, on unchanged programs.

## How it showed

A descriptor got six acceptances and no receipt. Three acceptors lost their disks in turn, and each recovered. The relay then left under the same revision, and got a receipt.
The first origin came back, and every later document listed its descriptor. `audit receipt` blamed six honest authorities.

## The cause

Only the acceptors' memory keeps *twins*, two descriptors of one revision, from both getting certificates. A recovery brought back stamps, and no acceptances.
Beside two liars, one lost disk or one hand-over was enough, as tests in virtual time then showed.

## Options

Only the last was built, and the others were reasoned.

| Option | Verdict |
|---|---|
| Refuse to stamp a twin | The merge lists what any vote names, and a liar's vote needs only acceptances |
| Let the merge prefer the twin that more votes name | Six votes may have only one honest holder of the receipt |
| Let the merge prefer the later date | A new merge version and a date in each entry. Two machines' clocks would decide, and a refused upload could still displace a receipt |
| Ask seven acceptances after a loss | No receipts with three down, and a liar can always claim a loss |
| Hand acceptances on | A lying origin keeps the forgotten one, and gathers the rest after the recovery |
| Hand them on, and hold later ones back | This is how stamps already outlast a loss |

## The fix

A certificate has four honest acceptors. If one is lost, one of the other three is among the six peers that it recovers from.
If that one had accepted the descriptor by then, it hands it on. Otherwise it knows of the loss, and signs only once five peers have just said that the descriptor has its revision with them too. Either way four honest seats refuse a twin.

- What is handed on carries its relay's signature, so a liar can't claim a revision. Its height is capped, so it expires within 15 documents.
- Only a key's highest revision is handed on, since liars can have 16 accepted for each document. The heir therefore refuses every lower one that has no certificate, even one that another peer handed on.
- At first all came with the answer to the catch-up. In the simulator, liars then had each peer accept 1.3 MB that nobody stamped, and a list took 27.5 s in place of 11.5 s. No vote needs acceptances, so a large lot is now fetched afterwards, and only receipts wait for it.
- Earlier releases can't read the new question. They are asked which of the descriptors they have never accepted, along with a digest that nobody has, which dates their answer.

## The cost

Each acceptance stores its descriptor, about 200 bytes, in the same sync and until a final document shows it.
For five or six periods after a loss, a receipt takes one more round trip, and each authority sends each peer about 50 bytes more for each upload. The peer protocol has version 6. The merge is unchanged.

The tests are in `crates/protocol/tests/protocol/twin_revisions.rs`.

## What else a recovery doesn't bring back

This is from reading each signature and each answer that an authority gives.

| It said | After a loss |
|---|---|
| A vote, proposal, prepare, vouch, commit or request for a view | Forgotten. It sits out each round that it may have entered, and takes the newest document from six peers |
| A document's signature | Forgotten, and harmless: it signs only what six have committed to |
| A stamp, or backing for one | Brought back |
| An acceptance's revision | Now brought back |
| An acceptance's charge to a budget | Only for new entries. A range may get a quarter of a burst more, once |
| An acceptance of a retirement | Forgotten, and harmless: all retirements of a key say the same |
| That it never accepted an upload | Its height only grows, so that stays true. It may say so wrongly of one that it forgot, which frees a budget early |
| A holder's word for a late upload | Given again only if the certificate still proves the upload |
| That an entry was dropped | Read back from 168 archived documents. Until then it renews nothing that may have been dropped |
| A confirmation, release or denial of a hand-over | These rest on the key folder, which is assumed to last |
| Its host's number | It takes a higher one |
| Testimony | Each answers one nonce, and promises nothing later |

## What remains

- A descriptor that is certified and never stamped may still be listed. If another machine later signs a *lower* revision with the same key, and gets a receipt, the higher one displaces it. [A later fix](a-refused-upload-displaced-a-later-one.md) refuses it.
- Three narrow cases were fixed later: [a renewal under expired keys](an-heir-forgot-a-renewal-under-expired-keys.md), [thousands of throwaway keys](a-truncated-inheritance-counted-as-an-answer.md), and [a founder on a new host](a-founder-on-a-new-host-accepted-a-twin.md).
- A leaver's key in the liars' hands is a third liar for the old committee's batches.
