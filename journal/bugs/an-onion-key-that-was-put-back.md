# A relay that put its onion key back lost `Running`

Found by a model that tested the fixes to relays. It came with [disowned keys](a-silent-authority-keeps-an-old-key-running.md).

A relay changed its onion key and changed it back between two cuts, with a receipt each time. The next list had its true key, and no `Running`. A probe in between had named the listed key, the agent had disowned it, and that finding stood until the next sweep.

A certified revision that is above all that are listed or wait now ends the disowning of its key. An older or repeated certificate doesn't, or a late one would make a replaced key `Running` again. Probes also [name the key that waits](a-waiting-onion-key-was-replaced.md),
so most such relays disown nothing.

The test is `a_relay_that_claims_a_disowned_onion_key_in_a_later_revision_keeps_running`.
