# Liars can keep the document that they complete

**Found by** a model that reviewed the project's records. Five honest authorities are connected, and two liars take part in the round. The five sign, the liars add their own signatures in private,
and show the document to whom they like. It is still the period's only one, and the next passes over it. `five_honest_signers_get_the_document_that_liars_complete` is expected to fail.

## No rule about when to sign can fix it

Take a run in which just six honest authorities are up. By promise 2 they publish, so each sends its signature. Let X be the last to do so. Now let X be a liar, which acts the same up to that moment and
then falls silent. The other five have sent their signatures already, so X has six. They have five, and can't make a sixth.

## What would narrow it

That argument assumes that a signature is sent whole. Each could be dealt out in verifiable shares, of which any three rebuild it, and the shares shown only once enough authorities hold those of six. The five would then get the document.
It was not built. It is new cryptography with no library behind it, and two more steps in every round. And it only moves the moment: there is still a first share that lets the liars finish, and if the links
fail just then, they alone have the document. With fewer than six connected, the promises allow that.
