# Only agents that had the family key left its trace

It was left open by [the first fix](an-added-relay-founded-another-family.md).

**How it showed.** A family key had gone offline under release 0.6, or only `relay-keys` had ever used it. A new agent that named it made another key, so one path could have two relays of that operator. `relay-keys init` did the same even beside a trace.

**Cause.** The trace was left only where an agent signed with the key.

**Fix.** An agent that names the key leaves the trace whenever it has a family, also from a certificate. `relay-keys init` and `renew` leave it too, and `init` heeds it. One function makes family keys.

Looking into the folders beside the agent's was rejected, since nothing there says which key they name. Making keys only by `relay-keys init` would break every first start that names a new key.

**Tests.** `an_agent_with_a_certificate_keeps_another_from_founding_a_family_under_its_keys_name` and `no_command_founds_a_family_in_place_of_a_key_that_only_relay_keys_has_used`.

**A gap in the fix.** A model that tested it found that an agent which stopped for want of the key left no trace, though its last descriptor named the family. It now leaves one first (`so_does_an_agent_that_stops_for_want_of_its_family_key`). An ordinary trace was tried first, and failed `a_mistyped_family_key_takes_no_relay_out_of_its_family`: the relay could no longer found a family under that name on purpose, as the refusal advises. So this one names the relay, and holds up only others.

**What remains.** A name that no upgraded program on the host has used looks like a first start, and the agent warns that it makes a new family.
