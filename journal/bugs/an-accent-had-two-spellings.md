# An accent in a passphrase had two spellings

A model that tested release 0.6 found this.

**How it showed.** A passphrase from a file with decomposed accents was "wrong" when it was typed.

**Cause.** Its bytes were hashed as they came.

**Fix.** A new passphrase is put in Unicode's form C. Opening tries what was given, and its forms C and D. The file's format is unchanged.

**Test.** `a_key_that_was_protected_under_another_spelling_still_opens`.

**Cost.** A wrong passphrase with accents takes up to three derivations to refuse.
