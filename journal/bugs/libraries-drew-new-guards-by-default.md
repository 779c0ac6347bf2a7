# The libraries drew new guards at each start by default

**Found by** a model that read release 0.6.

**How it showed.** An app that gave no state folder worked, and showed its user to new guards at each start. Only Node refused.

**Cause.** Memory was the default.

**Fix.** The choice must be made. Rust has `in_memory`, Python and C's JSON take an explicit `None` or `null`, and Kotlin and Swift have no default for the field. A search for other choices that were dropped found `first_choice` beside `only` or `only_from`, those two together, and both address families in C's words. Each is now refused by name.

**Tests.** `a_client_is_given_a_folder_or_told_to_do_without`, `test_a_folder_is_given_or_declined_and_no_option_is_dropped`, and `check_answers` in C.

**Cost.** Programs that gave no folder need one more word.
