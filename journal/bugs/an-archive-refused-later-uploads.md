# An archive refused votes with an upload of a later format

An archive keeps the votes of a merge version that it doesn't know. But it read each upload in them to check its certificate, and gave up at a descriptor's unknown version.
On real processes, an archive of release 0.5.1 lacked the votes of 6 lists in 30: those in which a relay's signing key had uploaded. One of them had merge version 6, after an order back. Its `/health` failed, and it fetched them all once it was upgraded, but a week later they would have been gone.

Nothing can mend that release, so the manual has archives upgrade first. This one would have done the same at the next format. The acceptances are on an upload's digest, so the archive now keeps one that it can't read if its bytes have that digest. Authorities and audits still refuse it.

Votes themselves had the same fault in the list after an order back. That has a known version, but its votes were cast on a later one, and may name such things as fallbacks. They are now read strictly only if the parent's version isn't a later one.
