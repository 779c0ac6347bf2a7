# A second import confirmed an unsaved list

**Found by** a model that read the code.

**How it showed.** In a test, an import failed to store its list, and the same call then succeeded without storing it.

**Cause.** A list that was held in memory was not saved again.

**Fix.** Each import that succeeds has saved.

**Test.** `importing_a_list_again_succeeds_only_once_it_is_stored`.
