# A relay that returned stood down for good

**Found by** a model that tested real processes. A relay that had left returned from a new folder just as its old entry was dropped, and its onion key changed before
that document came into use. The agent never uploaded the key, and said that the relay was taken out of use with `--leave`.

**Cause.** Revisions begin anew once an entry is dropped, so revision 1 got a receipt. Before the next upload the agent looked for a farewell in the list in use, which that
receipt didn't cover. The old farewell had revision 2, and passed for a later one.

**Fix.** A farewell counts only in a document that the agent's first receipt covers, by the rule that the watch of its listing already used (`Coverage`). It is the first receipt
and not the last, so that a later receipt hides no farewell that came in between.

**Test.** `a_farewell_from_before_its_return_holds_up_no_new_onion_key`.
