# A pledge between two voidings kept an authority out

**Found by** the model that [added denials](voiding-left-four-pledges-in-doubt.md). An authority that had pledged after one voiding sat out after a second, until it had a recent document. Among the last six, nobody could make one.

**Cause.** Denials show that a pledge is idle only if some naming was final when it was made. After a voiding, members also confirm on a naming that isn't final, and others follow them. A confirmation didn't say which kind it was, so denials were refused for both.

**Fix.** After a voiding, one that knows of no final naming signs its confirmation with the number 1. It knows of one from its own document, or from three confirmations with the number 0.
Denials end a pledge whose stored confirmations include three of those. Each authority now also notes namings after it has confirmed, since the four voters of a final void naming may have confirmed before it.

The model of voiding now lets members pledge with no final naming. It is safe, and finds two documents for a period if such a pledge can be forgotten.

I first meant to have such signers refuse to deny. Then one that had only followed five others could not count itself, and among the last six it would still have waited.

**Tests.** `a_pledge_between_two_voidings_that_only_void_documents_led_to_costs_no_vote`, `denials_end_such_a_pledge_only_if_three_who_confirmed_knew_of_a_final_naming`,
`after_a_voiding_its_confirmation_says_whether_the_naming_is_final` and `it_denies_no_naming_that_it_has_held_after_it_confirmed`.

**Cost.** One more write to the key folder for each document that names a hand-over after it is confirmed.

**What denials can't end.** Take a pledge that was signed anew with no final naming, after the first voiding. Its five deniers may be the two liars and three honest members.
The other three honest ones may be cut off with the older file, and have released the period too. With our release and the liars' that is six, and those three, the newcomer and the liars can sign a document.
If we went back, we, the three deniers and the liars could sign another for that period. So six denials can't end it, and
`a_pledge_that_was_signed_anew_between_two_voidings_costs_no_vote` is expected to fail. [Another model tried to refute this](the-proofs-of-the-waits-attacked.md).
