# Rival confirmations of a hand-over stopped publication for good

**Found by** a model that reviewed the round. Four honest members confirmed one hand-over, and three its replacement. The liars confirmed the first,
so the four pledged. The three dropped every message about it. The old committee had three members left, and the new one four releases.

**Cause.** A step that can't be undone rested on others following, and they were unable to.

**Fix.** A member that has not pledged goes over to a rival that has six confirmations without it, and confirms that too. The first hand-over to have six
has them from members that had confirmed nothing else, and those never go over, since no rival can then have six. The model of replacements has the
rule, and fails if a member goes over when its own confirmation would be the sixth. The six are [stored with the pledge](a-restart-before-a-hand-overs-first-document.md),
so that a restart doesn't lose what the others need to see.

A trial fix followed the rival without confirming it. That needs one more record, and is weaker when liars revoke the keys that they confirmed with.

**Tests.** `authorities_that_are_divided_between_two_handovers_go_on_publishing`, and `it_goes_over_to_a_rival_that_six_have_confirmed_unless_it_has_pledged`.

**Cost.** None.

**What is left.** Honest members confirm rivals only if a final document is undone, which now takes a whole disk that comes back old beside two
liars. If the liars then confirm neither, the committee publishes and can't hand over. If they confirm one, and revoke those keys before the other side has seen the six, it still
stops. An operator's way out would have to cancel confirmations that may already be six in a liar's hands, and none was built.

**An attempt at the revoked keys.** A member releases only after it has seen six confirmations. So three releases show that a rival has won, whatever has become of the liars' keys, and I let a member go over on those. `they_go_on_publishing_if_the_liars_confirm_one_and_then_revoke_those_keys` then passes.

But the liars choose how many see their confirmations. Two pledges already leave the old committee with five, and two releases could be the liars' own. `so_they_do_if_only_two_have_pledged` fails with the rule as without it, so it was undone. Counting revoked keys until the revocation is final was only reasoned through: the liars can help to publish until it is, and then fall silent.
