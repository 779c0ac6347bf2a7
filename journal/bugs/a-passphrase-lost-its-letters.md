# A passphrase lost its letters

A model that tested release 0.6 found this.

**How it showed.** At a terminal that sent Latin-1 or KOI8-R, `keys init --protect` succeeded. The key then refused its passphrase at a UTF-8 terminal, and a wholly different Russian passphrase opened it.

**Cause.** The library's prompt turns bytes that aren't UTF-8 into U+FFFD, and swallows up to three more. It also drops tabs and arrow keys without a word.

**Fix.** A new passphrase is read as a line of bytes with the echo off, and is refused unless it is UTF-8 without control characters, U+FFFD or a space at either end. Refusing only U+FFFD would have left the dropped keys, and a last letter in Latin-1 swallowed the Enter. An existing key is still opened through the library's prompt, so the same keystrokes open what 0.6 protected, with a warning if letters were lost.

**Test.** `a_new_passphrase_is_read_exactly_or_refused`, and `a_key_that_was_protected_under_another_spelling_still_opens` on keys that 0.6 made.
