# Anybody could approve for an identity key of small order

**Found by** a model that looked for a way to leave a seat vacant, and handed one to a key of all zeros.

**How it showed.** `handover draft` and `approve` took the key. `verify` then took a list whose next hand-over had five true approvals, and a sixth that anybody could write.

**Cause.** Approvals that a list records are checked by ZIP 215, since release 0.1 took such. Under that rule a point of small order has signatures that need no secret. Authorities check new approvals strictly, so only readers were open to it.

**Fix.** `Member::check_new` refuses such a key. Public files, drafts and ranked hand-overs pass through it, which covers `network assemble`, the four `handover` commands and what peers send. An authority also asks no list to name such a hand-over, which covers one whose rank was stripped. Only a named hand-over is confirmed.

**Where it doesn't go.** My first thought was the committee's own check of its members. But network files and recorded hand-overs pass through that, so a network that had seated such a key would have lost its lists. Nor can an authority refuse to confirm one that a list has named: during an upgrade that would divide the committee. A network with such a seat should hand it over.

**Other keys.** Signing keys and certificates are checked strictly, so one of small order signs nothing, except in format 1, and only its own identity can certify it. Both libraries refuse to seal to an X25519 key of small order. A key that is no curve point can sign nothing under either rule, so it stays allowed.

**Tests.** `no_command_seats_an_identity_key_of_small_order`, `a_newcomer_whose_key_has_small_order_is_refused_and_never_named` and `a_list_that_has_seated_a_key_of_small_order_still_verifies`.
