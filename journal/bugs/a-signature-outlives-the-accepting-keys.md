# A relay's signature outlives the accepting keys

A model that read the manual's proof found its gap. A model then showed the loss in virtual time.

A late upload whose accepting keys had been revoked needed [all three holders' words](three-holders-outlive-their-keys.md). One lost disk left two, and it was never listed. The manual called that unavoidable, but only because nobody kept the relay's signature.

An authority now keeps the signature of what it accepts, puts it into the certificate as that enters the reserve, and sends it with a renewal. One such holder is enough. No format changes, since stored certificates of early releases had signatures there.
Old keys can forge the certificate's date. So such a renewal is judged by the earliest date that the descriptor's own allows, and needs a probe.
I first forgot retirements, which take no revision and so were stored nowhere.

The tests are `one_holder_with_the_relays_signature_needs_no_accepting_key`, and the two with `signature` in `renewals/words.rs`. The cost is 64 bytes for each upload in the reserve, and a write for each accepted retirement.

## What remains

A holder that only stamped or recovered the upload, or accepted it under release 0.5, has no signature. `a_late_upload_outlasts_its_accepting_keys_and_the_disks_of_all_its_holders` is expected to fail.
A full cure would stamp no certificate without signatures, and hand those on. Origins of release 0.5 send none, so it needs a point from which all have upgraded. That wasn't built. Handing on only the signatures that holders have [was, and failed](losses-beyond-the-promised-faults.md).
