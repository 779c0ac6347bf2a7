# The test of a damaged copy of votes raced their refetching

**Found by** CI, where `evidence_survives_a_restart_and_a_damaged_copy_is_passed_over` waited a minute for an audit to name the damaged copy. It passed 48 reruns.

**Cause.** The test damaged the first copy that existed, and relied on its holder being the first asked that has one. Since authorities fetch the votes that they lack, a first authority that missed the round gets a sound copy after the restart, and the audit rightly never asks further. With the first authority's file removed, the old test failed three times of three in the same way.

**Fix.** The test waits for all nine copies, where it waited for six, and damages the first. It passed 96 runs of 96.
