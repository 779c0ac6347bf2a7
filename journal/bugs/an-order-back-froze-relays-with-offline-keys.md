# An order back froze the relays with offline keys

It was a known cost of [offline keys](../design/relays-offline-keys.md#three-hazards-of-the-first-build).

- **How it showed.** Under merge version 6, such a relay could neither change nor leave.
- **Cause.** Authorities took no signing key under that version, because release 0.5.1 couldn't read one. No such authority can be a peer any more.
- **Fix.** They take one for a listed relay. To take all would be simpler, but that version forgets a revocation with the entry, so a thief could bring a dropped relay back. It needs six authorities of this release.
- **Test.** `after_an_order_back_a_listed_relay_changes_and_leaves_by_a_signing_key_that_counts`.
