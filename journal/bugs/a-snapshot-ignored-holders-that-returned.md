# A snapshot ignored holders that returned

**Found by** a model that attacked the proven limits of release 0.6, on real processes.

**How it showed.** An origin went back to a snapshot while the other three honest holders of its receipt were down. They returned, all nine were connected for 35 s, and the list still lacked the upload, once their votes were left out.

**Cause.** A catch-up ended a grace after five answers, and later ones were dropped. [The proof](a-restored-backup-passed-for-a-reboot.md) covers only three that stay away until the vote.

**Fix.** After a reboot the catch-up [goes on](../design/evidence-ends-a-doubt.md) until six have answered.

**Tests.** Those in `snapshots.rs`, and the script `snapshot-before-its-fellow-stampers-return`, which catches the mutant `doubt-ends-when-ready`.
The tests of late uploads set their scene with a snapshot, and five of them then got the upload back too soon. They now end the doubt by hand, as a second snapshot among the six would, so all of them still reach the rules for late uploads.

**Cost.** No wait, and no new message. Each peer is asked once more after a reboot, and then holds its stamps back for a few periods, as after a lost disk. That adds a round trip to receipts.
