# A kill between two files drew new guards

**Found by** a model that tested the unchanged programs.

**How it showed.** A client that was killed as key proofs went off started again with 16 new guards.

**Cause.** The save renamed each guard in `guards`, and only then in `guard-addresses`. In between, no guard had an address.

**Fix.** A save drafts all three files of guards, and puts `guards` in place last. The other two have the records of both the old names and the new.

**Cost.** A former guard's record stays in its file until that is next written. No format changed.

**Test.** `a_save_that_stops_at_any_file_as_key_proofs_go_off_costs_no_guard`.

**Rejected.** One file would be simpler, but earlier releases would take it for damage, and draw new guards.
