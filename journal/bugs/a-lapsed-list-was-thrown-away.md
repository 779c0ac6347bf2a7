# A true list whose keys had expired was thrown away

Found by a model that tested the fixes on real processes.

## How it showed

All three cases need a hand-over, and an outage that outlasts the signing keys. None needs a liar, and release 0.3 has none.

- Seven hosts lost both folders, and two kept the list. The seven founded an empty one, and the two and a client took that.
- Three that had missed the hand-over waited for a third holder, who was the newcomer that they couldn't link to yet.
- All nine lost everything, and never took the fallback's list.

## Cause

[The fix against expired keys](expired-keys-brought-back-a-hand-over.md) dropped such a document in silence unless three peers held it. It also had readers forget its last hand-over, so nothing refused the new chain.

## Fix

A withdrawn hand-over has a rival, which every key folder keeps and every peer passes on. So an authority that knows no rival also takes the document once three peers have answered with nothing newer: one of them is honest, and would have a later list if this were forged. It keeps a doubted document, says so, and founds no list beside it. Readers keep every hand-over again. The next tester found that [a rival proves less than I thought](a-stale-rival-hid-the-true-list.md).

My first attempt didn't keep the document, and still failed the third case: a fallback gives its list once, before any peer has answered. Taking every lapsed document and only putting off the confirmation was weighed too. It would stop a committee in which three have pledged.

## Test

`it_learns_of_one_that_nobody_holds_if_three_peers_have_nothing_newer_or_five_beside_a_rival`, `it_keeps_a_doubted_document_and_takes_it_once_it_is_backed` and `a_handover_outlasts_the_keys_that_signed_its_document`. The tester's three scripts pass.
