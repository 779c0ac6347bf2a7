# A relay took a new identity without a word

**Found by** a model that tested real processes. With `identity.key` missing from a folder that had a receipt, the agent made a new key, and said nothing.

**Cause.** The agent makes a key wherever there is none, and passed over a stored descriptor of another key in silence.

**Fix.** It warns at the start, and names both ids. That also covers a forgotten `--identity-key`. It doesn't refuse, since earlier releases let an operator take a new identity
by replacing the key.

**Test.** `a_relay_whose_folder_has_a_receipt_for_another_identity_warns_of_it`.
