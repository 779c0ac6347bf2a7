# A revocation could succeed and revoke nothing

A model that read release 0.6 found this.

**How it showed.** On a machine that knew no earlier key, `keys revoke` exited with 0, and only warned that a key from a clock that was ahead would not be revoked.

**Cause.** The serial then rests on the clock alone.

**Fix.** The command refuses in that case, unless it has a document that hasn't expired. It also refuses a document that is over a day from its clock, since the only key left would be dated by a wrong one. A machine whose records are merely old can still miss such a key, which the authority reports.

**Test.** `a_revocation_that_knows_no_earlier_key_takes_a_current_document`.
