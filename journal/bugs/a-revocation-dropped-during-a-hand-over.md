# A carried revocation was dropped while a hand-over of its seat was pending

**Found by** a model that tested the operator's tools. With `revocation-SERIAL.toml` in eight key folders, the stolen key was still
signing four documents later, and nothing said so. A withdrawn hand-over stays pending for years. A newcomer's revocation was dropped too.

**Cause.** The watcher of the key folder passed a revocation on only if its owner sat in the newest committee that it knew, which includes
hand-overs that haven't started. It passed each on once, and the protocol dropped that of anybody who was not yet a member.

**Fix.** The watcher passes every revocation on, and the protocol keeps its operator's whoever owns it, until that owner has a seat. Only
those from peers must be a member's, since only those need a bound.

**Tests.** `a_revocation_is_given_once_whether_or_not_its_owner_has_a_seat`, and
`its_operators_revocation_of_a_newcomers_key_is_carried_once_that_has_its_seat`.

**Cost.** None.
