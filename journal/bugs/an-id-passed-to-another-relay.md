# An id passed to another relay at a switch of maps

**Found by** a tester, a model, by reading.

**How it showed.** The id of a relay with only IPv6 named another relay in the next map. So `from_guard` could start a path at a relay that was never the app's guard.

**Cause.** That stand-in is a rank. In Rust a `Directory` keeps one list, but in other languages each call goes by the list of its moment.

**Fix.** Those languages get a stand-in that is made of the address. The map's text is released, and keeps its ranks, which the calls still accept.

**Cost.** Such an id differs from the one in `document()`, and looking one up hashes the address of each relay that has only IPv6. Two at one address and port share an id.

**Test.** `an_id_names_the_same_relay_after_others_have_joined_and_none_after_it_has_left`, which failed without the fix.
