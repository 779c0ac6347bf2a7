# Voiding stopped publication if operators restarted on both sides of a hand-over's date

**Found by** a model that tested the fixes to keys and rounds on real processes. A hand-over was carried out in periods that were then voided. Five operators restarted with the new file
before its date, and four after it. Nothing was published again. Release 0.3 passed, so [an earlier fix](voiding-made-a-hand-over-final.md) had caused it.

**Cause.** Each authority decided once, by its own start time. The five forgot the hand-over. The four kept their pledges, lowered them to the open round and left the old committee. Neither committee had six.

**Fix.** What was confirmed or pledged before a voiding is set aside, and nothing is signed for it until the true documents decide.

- A pledge that begins in or after the new void periods is dropped at once. It says nothing of earlier periods, and its releases don't count in later ones. A clock that was ahead makes only such pledges.
- Any other pledge still binds, and bars a rival, since a true document of the new committee may rest on it.
- The authority signs again if its newest document names the hand-over, or if five others have confirmed it since.
- It forgets the hand-over once no naming can have been final before its restart. Either the date was too far off, or a document that is recent enough doesn't name it.

Two simpler rules were rejected by reasoning. If all forget, one that has truly released a period can help the old committee to a second document for it. If those who keep a pledge sign again at once,
three of them and two liars are the five that others follow, and a withdrawn hand-over is carried out.

**Tests.** `before_or_after_the_handovers_date_it_stays_in_the_old_committee_and_signs_nothing`, and the others in the protocol's `voided.rs`.
`a_pledge_to_a_handover_that_a_true_document_may_have_named_outlasts_the_voiding` had demanded the faulty lowering. It now demands that the pledge binds, and is signed again only after a naming.

**Cost.** An authority whose clock was right may have followed the others and pledged from the true date. If it restarted with the new file only around that date or later, it sat out until it had a recent document.
That could [stop publication](voiding-left-four-pledges-in-doubt.md).
