# A thief could jam a witness even under a new key

**Found by** a model that ran a witness with checkpoints which it had signed itself.

**How it showed.** After one false checkpoint of a huge size, the witness refused the true log under a new key too.

**Cause.** A witness keeps one head for each origin, and the origin didn't change with the key.

**Fix.** `checkpoint.heads` records the first key. Any other signs under an origin that names it, and `audit log` takes either. Naming the key in every origin would have changed every witness's key at the upgrade.

**Test.** `a_new_key_escapes_a_witness_that_a_thief_has_jammed`, which now replaces the key of a running authority. No witness was run.

**Cost.** The `audit log` of 0.5 calls such a checkpoint `missing`. A key that was replaced before the upgrade, or with the whole key folder, must be replaced once more.
