# A finally revoked key is a third liar to those who never heard of it

**Found by** a model that reviewed the protocol. Three authorities are cut off while five documents revoke a stolen key. Two seats then begin to lie. The three, the liars and the thief
are six, so one period has two documents. After the heal the others refuse that chain, and nothing more is published. With two such keys, two that are cut off sign an invented list.

**It is fixed for a thief who has only the key. It is open for one who also answers at its victim's address,** and operators can then [end the stop](two-chains-had-no-way-out.md).

## Cause

An authority commits once six have voted on its document or an older one, and took that to show that it had missed no revocation. But the thief's vote was one of the six.
Whoever has a seat's key can dial in as that seat. All peers got the same ping, so the liars could pass on its nonce, and the thief answered that too.

## Fix

Each peer's ping has a nonce of its own. An authority sends only on links that it dialled, so only who is at the seat's address can answer. It commits only if five peers have answered
within a period, and had no newer document than it has.

Four honest authorities hold a document once it is final, and never go back. Six seats include one of them, and that one's answer shows a newer document. So a period after a revocation
became final, nobody who lacks it commits, however many keys are stolen. The model `revocation` checks that for one key and for three, and fails without the answers.

A model that tested the earlier fixes had the idea, as "count a seat only while the outgoing link to it is up". A nonce needs no state from the links, and also covers the case in which
the owner hears us and can't be heard.

**Tests.** `a_finally_revoked_key_makes_no_second_document`, `a_finally_revoked_key_does_not_stop_publication` and `two_finally_revoked_keys_get_no_honest_signature_on_an_invented_document`. Their thieves
now get all that the liars can pass on, and nothing else. Before, they got all that was sent to the seat, and that form of each is still expected to fail, under a name with `victims_address`.
For the rule itself: `it_commits_only_once_five_peers_have_answered_their_own_pings_within_a_period` and `a_peer_that_answers_with_a_newer_document_is_not_one_of_those_five`.

**Cost.** An authority that has had no answer from five peers for a period doesn't commit, even if a leader passes their votes on. It still signs what six have decided. Six that are connected lose nothing. No message changed.

## Why no rule stops a thief at its victim's address, while promise 2 holds

Call the three C, the two liars L, the stolen seat S, and the other three honest authorities H. Compare three runs.

1. Nobody lies, and no key is stolen. H go down, and C, L and S stay connected. They are six honest authorities, so promise 2 makes C sign a document in each period.
2. Nobody lies, and no key is stolen. C go down, and S revokes its key as a precaution. Promise 2 makes H and S sign a document in each period.
3. C are cut off from H and S, and S revokes its stolen key. L and the thief send C what L and S sent in the first run. L send H and S what they sent in the second.

The thief has all the keys that S needs in the first run, since the identity key is offline there, and it answers at S's address. So each side receives the same bytes at the same times as in a run in which it must sign.
Both documents have six signatures, each good by its own key lines. Only a key that expires sooner, or word that reaches C, tells the runs apart. The same covers a client that holds no document with the revocation.

### Attempts to refute it

The first form of this proof had only the first and the third run, and claimed too much twice. A model that tested the fixes saw that "the same bytes" needs the thief to answer C's own dials, which led to the fix above.
A model that had not written it then saw that it took the second run for granted. These were its attempts:

| Idea | Result |
|---|---|
| S doesn't vote on the first document with its revocation until six peers hold it. At most two honest authorities then never hear, and with the liars and the thief they are five | It stops one thief anywhere, as the model shows. It gives up the second run: a revocation among the last six stops publication, with no liar, until a seventh returns. That breaks promise 2 inside its limits, for a case with three keys in bad hands, which is outside those of promise 1. Two stolen keys defeat it, as the model also shows. Not built |
| The same for any number of keys: a seat counts as down while any absent one lacks its revocation | Two dead seats and two revocations would stop the network for good. Not built |
| No preparing on vouches after a gap | The thieves first make one true merge with the two, and invent the next. Not built |
| Asking the fallbacks before a commit | Whoever can cut C off from four peers can cut them off from those, and silence must not stop the round. Not built |

An operator can have the first of these without any rule, by having another publish the revocation and starting on the new key only once it is final. The manual says so, and
`that_thief_does_neither_if_its_victim_stays_out_until_six_others_have_the_revocation` plays it.

## What was narrowed before

- Among the six votes, an authority leaves out every key that it has ever heard to be revoked: by a peer, by its operator or by any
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
