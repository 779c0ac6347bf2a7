# What the looser rule for signatures let pass

**Found by** a model that reviewed the project's records: descriptors, certificates for those of version 1, and recorded hand-overs are checked by ZIP 215, and not by [the strict rule](../design/one-rule-for-signatures.md).

ZIP 215 takes more in two ways. A key's own holder can make an odd signature, which says nothing that a good one wouldn't. Nobody else can turn a good one into it, since the hash covers the point as it is spelled.
And for a key of small order, anybody can sign. Each place was tried for both.

| Place | Can anything wrong pass today? |
|---|---|
| A descriptor, and its family's proof | **It could.** With an identity or a family key of small order, such as 32 zero bytes, it needed no secret. Anybody could then move that relay with its age and flags, or join that family |
| A certificate for descriptors of version 1 | No. No authority accepts such a descriptor, so four of the six acceptances are from release 0.1, and they count for 12 documents. An odd one still needs its seat's own key, or that seat's certificate for a key of small order, which is like giving the key away |
| A hand-over that a document records | No. Every way into a document is strict: the operator's file, a peer's message, and both places in a vote. A forged document still needs six identity keys |

**Fix.** A descriptor whose identity or family key has small order is refused. No key that was made from a secret is one. Stored certificates aren't checked again, so they still open.

**Tests.** `nobody_signs_a_descriptor_or_joins_a_family_without_a_secret_key`. For the other two rows, `a_descriptor_of_version_1_is_taken_neither_from_a_relay_nor_from_a_peer`, `the_looser_rule_lets_nobody_accept_for_another_seat`
and `an_approval_that_is_good_only_by_zip_215_is_taken_from_no_operator_peer_or_vote`. Those two rows needed no fix.

They replace two tests that were expected to fail, `every_certificate_is_held_to_the_strict_rule_for_signatures` and `a_recorded_handover_is_held_to_the_strict_rule_for_signatures`. Those asked that the very bytes be refused
which release 0.1 may have stored, and which two other tests require to be taken.

**Cost.** One or two more points are decoded for each upload that is checked. It was not timed.
