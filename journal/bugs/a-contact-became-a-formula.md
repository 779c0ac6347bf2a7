# A contact became a formula

**Found by** a model that tested release 0.6.

**How it showed.** A spreadsheet that splits at semicolons made a cell `=1+1` of the contact `ops@example.org;=1+1;`.

**Cause.** Only a text's first character was looked at.

**Fix.** Every sign that can start a formula gets an apostrophe unless it follows a letter or a digit. A list of separators would have missed the next one that somebody ticks.

**Test.** `a_contact_starts_no_formula_whichever_sign_splits_the_cells`. No real spreadsheet was run.

**Cost.** A contact such as `tel +49` reads `tel '+49` in the table. The JSON has it as it was typed.
