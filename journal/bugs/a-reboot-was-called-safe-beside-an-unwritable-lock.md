# A reboot was called safe beside a lock that couldn't be written

Found by a model that tested the authorities' leases. No release had it.

**How it showed.** After root had made the key folder's files read-only, `/health` said "safe to reboot" and `--check` passed, but the start refused.

**Cause.** Only the start asked whether `.in-use` can be written, and how its folder is mounted.

**Fix.** `Lease::check` asks both, and the start, `--check` and the advice on reboots all call it.

**Test.** `a_lock_that_cannot_be_written_is_named`.
