# A revocation on a wrong clock silenced its authority

A model that read the fix for [revoking nothing](a-revocation-could-revoke-nothing.md) found this.

**How it showed.** On a machine whose clock was years off, `keys revoke` without `--document` succeeded. It revoked the key that could sign, and left one that was good only at the wrong time.

**Cause.** An offline machine has nothing to check its clock by.

| Option | Verdict |
|---|---|
| Always demand a document | A network that has been stopped for a day has none that is recent enough, and that may be when a key must be revoked |
| Refuse if the clock is outside the earlier key's life | It misses a clock that is ahead by a month |
| **Make the new key good whenever one that it revokes was** | Chosen. It needs no knowledge of the time |

The authority's alert for a revocation that has missed a key compared the keys' first days, so it now also goes by the serial.

**Test.** `a_revocation_by_a_wrong_clock_leaves_a_key_that_can_sign`.

**Cost.** Our first version also overrode `--lifetime`, which a test of expiry showed. That option is now obeyed, and refused only if the key would end before an earlier one was made. Such a key is no new proof that the operator has the identity key, since that is dated by a key's first day.
