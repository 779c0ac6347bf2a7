# A test looked before a slow save had ended

**Found by** a model, in repeated runs beside builds.

**How it showed.** `a_stale_list_on_one_servers_word_is_used_but_never_named_even_after_a_restart` still found an old list's file in one run of ten.

**Cause.** A refresh stops waiting for a save after 4 s. Syncs that `strace` delays by 1.5 s give the same failure.

**Fix.** The test flushes before it looks. Its assertions are unchanged.

**Test.** That one. Twelve other test programs, of the codec, the merge, the format and the libraries, passed 100 runs each.
