# Three slow authorities ended the search

**Found by** a model that tested [the rule for slow links](a-slow-link-was-shown-to-every-witness.md), which had made this bug. With the caches down and no datagrams, a fast client's first three authorities sent 16 to 32 kbit/s each. It stayed with them for 14 to 69 s or more, beside six fast ones. Release 0.6 took 3 to 5 s.

**Cause.** Three authorities ended the search for any slow update. An honest one shows that the update's length is true, and not that nobody is faster.

**Fix.** They end it only while the client's own link is full. In virtual time four such downloads took 45 to 89 s, and now take under 6 s.

**Test.** `three_slow_authorities_do_not_end_the_search_on_a_fast_link`.
