# A forked child crashed in its parent's table of threads

**Found by** a model that tested the unchanged programs.

**How it showed.** About 2% of forked children died of SIGSEGV, if the C library was built together with the command.

**Cause.** Cargo gave the library the command's Tokio feature `parking_lot`, whose table for the whole process pointed at the parent's threads.

**Fix.** No package turns that feature on.

**Test.** `cargo deny check bans` refuses it, and `process` and `signal` too.
