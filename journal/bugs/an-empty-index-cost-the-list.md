# An index that was being copied cost the list

**Found by** a tester, a model. A tool that writes in place empties the index for a moment, and a new client then gave up.

**Cause.** Without the index or the wanted recipe, the reader tried nothing else.

**Fix.** It tries the wanted period and the three before.

**Cost.** A wrong URL takes four more requests to fail.

**Test.** `an_index_that_is_being_copied_costs_no_list`, which failed before.
