# A finally revoked key is a third liar to those who never heard of it

**Found by** a model that reviewed the protocol. Three authorities are cut off while five documents revoke a stolen key. Two seats then begin to lie. The three, the liars and the thief
are six, so one period has two documents. After the heal the others refuse that chain, and nothing more is published. With two such keys, two that are cut off sign an invented list.

**This is narrowed and not fixed.** Its three tests are kept as expected failures.

## Why no rule can stop a thief who is also on the network path

Call the three C, the two liars L, the stolen seat S, and the other three honest authorities H. Compare two runs.

1. Nobody lies, and no key is stolen. H go down, and C, L and S stay connected. They are six honest authorities, so promise 2 makes C sign a document in each period.
2. At the same moment C are cut off from H and S. S revokes its key, and H, S and L make that final. L and the thief send C just what L and S sent in the first run.

The thief has all the keys that S needs in the first run, since the identity key is offline there, and it answers at S's address. So C receive the same bytes at the same times in both runs, and sign in the second too. That document has six
signatures, each good by its own key lines. H, S and L sign another, since to H and S the run is one in which C are down. Against such a thief, only a key that expires sooner, or word that reaches C, tells the runs apart.

The same argument covers a client that holds no document with the revocation. It counts the key until that expires.

### An attempt to refute it

A model that tested the fixes to keys and rounds on real processes found that the proof first claimed too much. "The same bytes" assumes that the thief also answers C's own dials to S, so it holds against a thief
who is on the network path. It says nothing of one who has only the key. Counting a seat only while the outgoing link to it is up might stop that thief. This has been neither built nor tested.

## What was narrowed

- An authority commits only once six have voted on its document or an older one. It now leaves out of those six every key that it has ever heard to be revoked: by a peer, by its operator or by any
  document, final or not. So an operator who is cut off can shut the thief out by putting the revocation in the key folder, and one message that got through is enough.
- What documents have revoked is kept in the key folder, as `revoked.pledge`, so a lost disk doesn't undo it.
- Such a key confirms and releases no hand-over.
- `status` names each authority that has been missing ever since a revocation.
- An invented list [can't revoke the keys in use](an-old-document-that-revoked-every-seat.md).

This knowledge never makes an authority refuse a document, or a quorum that a peer gathered. Peers may know less, and that would bring back
[the stop](a-passed-over-revocation-stopped-publication.md). So it need not be final, and voiding need not undo it: a revocation is its owner's word in any period.

The first form of this cost a period, which the search found once it had liars that sign documents with revoked keys. One of the last six revoked its key after its vote, and its peers no longer
counted that vote. It now signs the same vote again with the new key.

**Tests.** `one_of_the_last_six_that_revokes_its_key_after_its_vote_costs_no_period`, `a_key_whose_revocation_it_holds_does_not_show_that_it_has_missed_no_document`, `it_remembers_a_revocation_though_its_disk_comes_back_without_the_document`, and
`three_that_are_cut_off_make_no_second_document_once_one_is_given_the_revocation`.

**Cost.** An authority that goes on with a key that it has revoked counts as down at once, and not only from the next document. One small write for each document that revokes a key.

The stop that follows the second document was not cured. The three would have to go back to an earlier document on the word of another chain, and a thief's chain can make the same claim.
Voiding the periods of the thief's chain should end it, and was not tried.
