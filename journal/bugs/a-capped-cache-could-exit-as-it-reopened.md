# A capped cache could exit as it reopened

Found by a model that reviewed the source of release 0.6.

**How it showed.** By reading only. A name server that was down at the end of a closing would have ended the process, and a key folder that had gone would have given it a new identity.

**Cause.** Each opening repeated the whole start.

**Fix.** The keys are read once, and the private port is opened once. The rest is tried again, and the page says why it fails.

**Test.** `a_cache_that_cannot_reopen_says_why_and_tries_again_with_the_keys_that_it_had`.

**Cost.** A replaced sealing key takes a restart, as the manual always said.
