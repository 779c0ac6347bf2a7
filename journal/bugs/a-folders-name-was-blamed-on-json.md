# A folder's name that isn't UTF-8 was blamed on JSON

**Found by** a tester, a model, as a lead.

**How it showed.** Python said "lone leading surrogate in hex escape". C's error didn't say which argument it meant. No other folder was used, so no guard was lost.

**Fix.** Both name `state_dir`. The C library's strings stay UTF-8, as its header says.

**Test.** `test_bad_input_is_named`.
