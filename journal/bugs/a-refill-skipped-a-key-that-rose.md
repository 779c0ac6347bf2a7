# A refill skipped a key whose revision rose

A model that read the code gave the lead, and a test confirmed it.

- **How it showed.** An authority that had lost its disk never asked for a key that was listed with a new revision during its refill.
- **Cause.** It asks for the highest revisions first, and remembered only the last key that each peer had answered for. A key that rose went ahead of that mark.
- **Fix.** It remembers all that each peer has answered for. That takes 24 bytes for each key and peer while the refill runs.
- **Test.** `it_asks_for_a_key_whose_revision_rises_above_those_that_it_has_asked_for`.
