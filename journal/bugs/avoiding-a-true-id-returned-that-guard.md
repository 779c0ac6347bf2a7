# Avoiding a guard by its true id returned that guard

**Found by** a model that tested release 0.6.

**How it showed.** With key proofs, `path(avoiding=[ID])` began at the relay with that id, and `relay(ID)` said that it wasn't listed.

**Cause.** Relays are chosen from the map, which has only stand-ins. Only wishes checked the kind of an id.

**Fix.** `Directory::relay` and `path_for` refuse an id of the other kind, and every other language goes through those. `avoiding` now takes addresses there, since the error sends the app to them.

**Test.** `a_true_id_is_refused_where_the_list_is_a_map_and_an_address_is_avoided`.

**Cost.** `Directory::relay` fails with a `ChoiceError` in place of an `AgeError`.
