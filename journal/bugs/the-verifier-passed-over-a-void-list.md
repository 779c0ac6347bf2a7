# The Python verifier called a void list passed over

**Found by** a model, after `audit log` had shown the same mistake.

**How it showed.** With the network file from before a voiding, `--held` gave `gap` and exited with 0 for a void list. With the new file, `--parent` accepted a void parent.

**Cause.** It ignored the newest list's `voided` lines, and checked only the document's own period against the network file.

**Fix.** It refuses both, as `audit log` and `audit chain` do.

**Test.** `test_a_list_that_the_newest_calls_void_gets_no_verdict_from_an_old_network_file` and `test_a_void_parent_is_refused`.
