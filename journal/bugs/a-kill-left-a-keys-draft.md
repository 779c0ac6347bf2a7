# A kill left the draft of a key behind

**Found by** a model that tested the agent and running clients, by killing the agent at each system call.

**How it showed.** A `.tmpXXXXXX` file with a secret stayed beside `identity.key`, `onion.key` or a family's key.

**Cause.** Secrets were written under the library's default name, and a start clears away only files with a draft's name.

**Fix.** They have a draft's name. A family's key may lie in any folder, so whoever reads or makes a key also removes that key's drafts, once it exists. Files that 0.3 left stay, since nothing shows that they are ours.

**Test.** `a_key_is_made_under_a_name_that_is_cleared_away_after_a_kill`.
