# The Python verifier accepted a map with a misspelt first line

**Found by** a tester, a model, on the unchanged programs.

**How it showed.** A map with a stray character in its first line's root, such as a leading `.`, passed with the digest of the true list. The product refuses it.

**Cause.** Python's `b64decode` skips characters outside its alphabet. The digest is made from the decoded values, so no signature covers their spelling.

**Fix.** `read_map` spells both values again, and refuses the map unless that gives the same text.

**Test.** The case `misspelt first line` of `test_a_changed_map_is_refused`, which fails without the fix.
