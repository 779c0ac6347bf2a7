# `follow --map` gave no warning where there is no map

**Found by** a tester, a model, as a lead. The manual promised the warning, and only `fetch` had it.

**Fix.** `follow` gives it for its first list.

**Test.** `both_commands_warn_that_there_is_no_map`, which failed first.
